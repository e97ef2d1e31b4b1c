# A peer with 192 quick evaluators does a fraction of its work

**Found by** an earlier model's benchmark of a wide peer. It is open.

**How it showed.** With 192 evaluators and slept evaluations of 50 ms on an idle machine of 32 cores, `b3b1de5b` made 355 to 1,074 evaluations a second, where 0.4.0 made 3,758 to 3,766. `status` said that no peer took copies of some islands.

**Cause.** It is not traced. The fitness appends to a log in the project, and every evaluator's watch takes in the events of all the others, which is quadratic. But with the log elsewhere, one short run on a busier machine still made only 1,522 a second.

**Fix.** None was tried. One watch for each machine would be a new design.

**Test.** None.

**Cost.** None.
