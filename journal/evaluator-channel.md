# Getting results from the evaluator to the ring process

Jobs now travel through [a shared queue](hot-path.md). Small results travel through [shared memory](worker-loop.md), and large ones as below.
The benchmark has been rewritten since, and no longer has these variants.

## The problem

All of the ring's own CPU may be 1.5 ms for each 50 ms evaluation, on the same core. An evaluation leaves the caches cold,
so waking the ring process is dear whatever it then does, and a commit for each result is dearer. Batches cure both, but
a result that waits in a batch dies with a SIGKILL, and a crash may cost only the evaluation in flight.

## Options

`python -m tests.host.bench_evaluator` pins both processes to one core of a shared Xeon virtual machine (load 10 to 25 on
32 cores). Evaluations are burnt, sweeping 8 MB; weights are 25 KB, and there are 10 breedings for 7 evaluations. The
figures are microseconds of CPU per evaluation, worker and ring process summed, and include the benchmark's own driver.

| Design | Batches a second | Channel only, 3 runs | With a commit per batch, 3 runs |
|---|---|---|---|
| A plain pipe: wake for every result and every group of children | 44 | 584, 552, 567 | 923, 1,040, 902 |
| Batches, no spool (loses up to 0.25 s to a SIGKILL) | 4.2 | 341, 321, 290 | 468, 504, 392 |
| **Batches and a spool** | 4.2 | 368, 353, 302 | 480, 463, 429 |
| The same, parents sent again for each job | 4.2 | 414, 558*, 407 | 513, 541, 511 |

\* Another program shared the core in that run.

Batches halve the cost. The spool costs about 25 µs and the parent cache saves about 60. With evaluations that cost
nothing, the channel passes 8,000 a second on one core, at 122 µs each.

We had hoped for well under 350 µs for the channel, and are only just under. We expected page faults from large buffers and
found almost none (28 in 10 s). Timing each step showed no large piece: breeding's bookkeeping 40 µs, the spool 31,
reading orders 28, sealing 24, unpacking parents 21, and in the ring process 49 to submit and 55 to collect. A buffer that
is kept between reads, added after the first run, gained about 15.

In a real ring of 4 peers with the drill's workload (50 ms burnt, a warm loop), one peer's loop took 587 µs an evaluation,
its disk thread 188, and its worker 100 to 190 beyond the burn.

## Why the spool is only written

The first plan had the ring process read results from the spool. That needs flow control, so that the worker never
overwrites what is unread, and a second path for a full disk and for results larger than the file. We did not build it.
Instead results go into a socket that the ring process does not watch, and the spool is a journal that only the next
process reads. That costs one more copy, about 16 µs. In return a failed write can be ignored, and a full socket is all
the flow control there is: the worker rings and waits.

## Dying with the peer

`PR_SET_PDEATHSIG` ends the worker but not its children, and a watching thread cannot run while native code holds the GIL.
A watching process would cost memory 600 times over. A pipe with `O_ASYNC`, `F_SETOWN` on the worker's process group and
`F_SETSIG` set to SIGKILL makes the kernel kill the group when the peer's end closes. A child that starts a session of its
own escapes this.

Workers get a process group and not a session, because Linux's autogrouping gives each session an equal share of the
CPU, whatever its niceness.

## What went wrong

- The first leak check counted all resident pages. The pitch problem maps its parsed logs, so its workers would have
  been recycled for ever. Mapped files no longer count.
- A worker rings when it has loaded. The first start left that ring unanswered, which now and then cut the first batch
  short. A test that demands silence between looks caught it, on a loaded machine.
- An endless loop in the ring process left a peer spinning for ten minutes, deaf to SIGTERM. Now 120 s of CPU without a
  turn of the event loop end the process with a traceback.
