# What the fixes to 0.4.0 cost in speed

Several fixes add work to every evaluation or commit: the watch on the project's folder, the history's syncs, and the fence. So `6b307f9d` and `4d1220bc` were timed alternately, three times each, on an idle machine with 32 cores.
Each figure is the wall time of one `evoring run`, with its start and finish, of a hill in eight dimensions with weights of 2 KB.

| Job | 0.4.0 | After the fixes |
|---|---|---|
| 10,000 evaluations of 50 ms of CPU | 25.7, 26.3 and 25.2 s | 25.6, 24.8 and 25.5 s |
| 300,000 evaluations that cost nothing | 17.0, 12.3 and 13.6 s | 13.7, 16.5 and 16.2 s |

The first job shows no cost. The second's median is 19% longer, but within the range of the old runs. Large weights and network file systems were not timed.

The same jobs were timed again on `645a490f`, which also has fanotify, rows in the spool and format 5. In each first run, the host was short of cores.

| Job | 0.4.0 | `645a490f` |
|---|---|---|
| 50 ms | 33.9, 27.4 and 26.9 s | 46.1, 26.3 and 26.3 s |
| No cost | 33.9, 16.6 and 15.3 s | 40.4, 17.1 and 17.7 s |

The medians differ by 4% or less. Both jobs together took 6% more CPU.

They were timed once more on `b3b1de5b`, with a third job.

| Job | 0.4.0 | `b3b1de5b` |
|---|---|---|
| 50 ms | 25.4, 26.0 and 26.9 s | 27.9, 26.2 and 27.9 s |
| No cost | 14.0, 16.8 and 16.7 s | 22.8, 22.9 and 18.6 s |
| 192 slept evaluators of one peer, which log in the project | 3,758, 3,766 and 3,765 a second | 537, 1,074 and 355 a second |

The medians of the first two are 7% and 36% longer. The third was [a bug](bugs/wide-peer-is-slow.md), and makes 3,324 to 3,385 a second since its fix. It had shown before, and was wrongly put down to a busy machine.

The first two jobs, written anew from that description, were timed on `0fd50e21`. Their medians are 4% and 62% longer.

| Job | 0.4.0 | `0fd50e21` |
|---|---|---|
| 50 ms | 27.4, 25.9 and 26.7 s | 27.7, 27.2 and 29.2 s |
| No cost | 16.8, 14.5 and 13.5 s | 26.0, 23.5 and 19.0 s |

Profiles of a job like the second, on a busy machine, showed no single mistake. About a third of an evaluator's time goes to the lock, the watch and the judgement around each call of the problem, in many small parts. Nothing stood out in a peer.

## A ring in which every result is a leader

A reproduction that first fills an archive with 100,000 entries stopped finishing within its limit. The first guess was that its evaluators took turns, but they did not: the four peers' own processes are bound by CPU, with a flat profile.
So that start was timed alternately on an idle machine, with 4 peers of 16 evaluators and slept evaluations of 40 ms.

| Commit | Evaluations in the first 60 s |
|---|---|
| `38be3ae7`, after the first fixes | 48,046, 54,409 and 52,624 |
| `973f3f40` | 43,760, 48,448 and 47,322 |

The later fixes cost 10% there. That was not traced to any one of them.

## After 0.5.0

Repeated records, the notes of finished results and the cheaper watch were timed together, in turn with `84282b87`, on eight cores of an idle machine: `python -m studies.speed.cheap free --rounds 1`, three times each.

| Commit | Free evaluations a second | Evaluated twice |
|---|---|---|
| `84282b87` | 19,909, 22,187 and 21,172 | 0.006 to 0.007% |
| `39cb62dc` | 21,839, 24,090 and 24,776 | 0.020 to 0.026% |

So the fixes have not slowed that case. The ranges overlap, and no change was timed by itself.
