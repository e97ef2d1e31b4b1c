# A worker's loop over orders of many children

## The problem

With an evaluation that costs nothing, a worker spent 70 µs on each. It read a ticket for every job, seeded a `Random` for every child,
sealed every loser, woke a thread to spool the result, and sent it through a socket. The aim was 30 µs with every guard on user code.

Orders of many children bring problems of their own. The rest of an order must not wait behind a long evaluation or a stopped worker,
it must be possible to withdraw it, and results that a worker holds for a batch must not die with it.

Figures are from `python -m tests.host.bench_evaluator`: the worker's CPU for one evaluation and 1.43 breedings, with a private folder and every guard.
The quick case includes the problem's own few microseconds. The machine was shared, at a load of 20 to 100 on 32 cores, so each figure is the least
of at least 4 runs. Runs differ by 10% in the quick case and by 20% in the cold one, which is burnt.

## What was built

- **Results go through a ring of shared memory** (`rows.py`), one by one and with no system call. The peer decodes all that have gathered in one call.
  A large result, or one that finds the ring full, takes the socket as before. So the ring needs no flow control, and a mark in the socket keeps the two in turn.
- **The peer can cut an order while its worker is in user code.** The worker writes the job that it is about to begin, and then reads whether the order is cut.
  The peer writes the cut, and then reads the job. Neither holds a lock, so neither can stop the other by dying.
  The peer cuts an order that it sees at two looks in a row, and posts the rest as single jobs. It also cuts for a withdrawal and for a doubted result.
- **A result is spooled before it is handed over.** If the worker dies between the two, the peer reads the last entry of its spool. Before, that evaluation was made again.
- **Quick evaluations are spooled without the thread.** See below.
- **Parents have no reference counts.** When their room is used up, the peer frees all that no order names.

| µs an evaluation | No cost, orders of 70 | 50 ms, 25 KB, orders of 1 |
|---|---|---|
| Before, with a job for each child | 69 | 477 |
| **Now** | **32** | **325** |
| Now, but every write to the spool on its thread | 48 | 354 |
| Now, but a `Random` for each child | 37 | |
| Now, but every result through the socket | 36 | 385 |
| Now, but losers sealed | 35 | |
| Now, but without the guards that follow a call of user code (not safe) | 24 | 262 |
| Now, but without a spool (not safe) | 29 | |

With orders of one at no cost, and 10 children bred together, it fell from 88 to 48 µs.

Smaller steps, each against the one before:

| Step | Gain |
|---|---|
| An id without a call for each plain item of a structure | 35.0 to 32.5 µs. Ids and refusals were the same as in 0.3.0 for 200,000 random values |
| No object for an evaluation that uses no file, and a parent's id spelt once | 34.1 to 32.3 µs |
| A worker's parents leave its cache by age, and not by last use | None that the noise let us see. It is less code |
| With 192 workers, those that ring together share one pass over the slots | The pool's CPU fell from 52 to 36 µs an evaluation, in slept orders of two |
| The peer names parents in one pass and not in four | From 8% to 4% of a saturated loop's samples |

The quick case misses its aim by 2 µs, and a quarter of it is guards. The cold case has no large part. With a timer around each step, which itself added a third,
calling `evaluate` and checking its result took 73 µs, the guards 100, the spool 44, parents 46, breeding 41, the ticket 28 and sealing 20.
Orders cannot help there, since every evaluation empties the caches again.

A real peer with three workers gains less than the benchmark does. At 50 ms burnt and 25 KB, its workers took 323 and 332 µs an evaluation, and those of 0.3.0 took 356 and 370.
With 100 bytes of weights they took 329, so bytes are not the cost. Each of about twenty Python functions between two evaluations takes 5 to 50 µs when it is cold.
A large gain there would need those steps in native code, which we did not try.

## The spool and a disk that hangs

The thread exists so that a worker can stop waiting for a write. It costs two switches of thread, which was a third of a quick evaluation.

| Option | Why not, or why |
|---|---|
| Do not wait for the thread | It needs the GIL, which native code may hold for a whole evaluation. A kill then loses a finished result |
| A mapped file | A store to a page that has been written back can block as a write does, and a full disk kills the process |
| A spool in `/dev/shm` | It does not outlast the restart of a container |
| **The worker writes by itself for 0.5 s after a prompt write on the thread** | If such a write hangs, the slot replaces the worker after 3 s. The next begins on the thread, and goes on without a spool |

Only the last was built. Evaluations of 0.5 s or more always use the thread, so a hung disk costs no worker that is dear to replace.
A worker that is stopped or starved looks the same in its shared words, so the slot also asks the kernel whether it sleeps.

With a frozen file system under one peer of five, at 0.1 s an evaluation, that peer made 89 evaluations from 5 to 25 s after the freeze, against 195 on the others.
The slot was waiting 10 s for the end of a process that could not end. It now waits 0.5 s for such a worker, and the peer made 182.

## A worker that stays stopped

Timeouts run only in user code. A worker that got SIGSTOP between two calls kept its job for ever, so a run stayed one evaluation short of its budget and called itself healthy.
0.3.0 did the same. A worker that is stopped there for 10 s, with a job or a request, is now replaced, and nothing fails.

## What lost

- **Waking one idle worker for each ticket,** with `EPOLLEXCLUSIVE` ("Wake one idle worker for each ticket"). We expected the herd of 192 to be dear.
  With 20 of them busy, it cut the workers' CPU from 729 to 414 µs an evaluation. With 50 or more busy it gained nothing, and cost the peer a write for each ticket.
  A worker that is stopped just after its wake-up would also leave the ticket lying.
- **The new shared words in the worker's own file.** That made the file 128 bytes, and a peer no longer started under a limit of 100 bytes on files. They are in the arena now.
- **A checksum for losers in the spool.** It needed a second format of header. Damage to a loser's id only has its child evaluated again, as the loss of the entry would.

## `minimize` on a trivial function

`minimize` has one child under way for each worker, so its orders are of one, and it gains little from all this. With 5 parameters and 4 workers,
6,000 evaluations took 11.8 to 15.1 s and 22 to 28 s of CPU in 0.3.0. They now take 11.4 to 11.8 s and 21 s. 300 take under 3.1 s in both.

Breeding was over half of the CPU, and much of that was the cost of calling numpy. Drawing a child's random numbers together cut a breeding from 1.43 to 1.15 ms.
On the eight tuning functions of `studies/optimize/operators.py`, with 10 seeds, the mean log10 of the best loss was -3.70 before and -3.71 after, with standard errors of 0.16 and 0.10.

The limit is now the peer's loop, at 1 ms an evaluation. It wakes twice for each child, and while the search is young it ranks its whole outbox after most results.
More children under way would spread that cost, but [stale parents cost far more](operators.md#what-the-ring-had-to-change).
