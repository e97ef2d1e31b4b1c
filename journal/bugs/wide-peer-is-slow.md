# A peer with 192 quick evaluators does a fraction of its work

**Found by** an earlier model's benchmark of a wide peer. It is open.

**How it showed.** With 192 evaluators and slept evaluations of 50 ms on an idle machine of 32 cores, `b3b1de5b` made 355 to 1,074 evaluations a second, where 0.4.0 made 3,758 to 3,766. `status` said that no peer took copies of some islands.

**Cause.** It is not traced. The first guess was the fitness's log in the project, since every evaluator's watch takes in the events of all the others. That is not the whole cause, as shorter runs of `85469ebc` on the idle machine showed:

| Evaluations a second | 0.4.0 | `85469ebc` |
|---|---|---|
| 192 evaluators, with the log elsewhere | 3,737, 3,750 and 3,771 | 3,102, 785 and 327 |
| 64 evaluators, with the log in the project | 1,253, 1,259 and 1,255 | 432, 416 and 296 |

Every run with 192 began at about 230 a second, and two of these then made none for 10 s. So the next suspect is the rule that evaluation waits for its copies, here of 25 KB each, on two narrow peers.

**Fix.** None was tried. One watch for each machine would be a new design.

**Test.** None.

**Cost.** None.
