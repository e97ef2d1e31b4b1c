# The simulator's event loop

## The problem

The promises have to be tried on 10,000 random scenarios, and on rings of 600 and 2,000 peers, with the real peer code.
That takes asyncio in virtual time with four properties: it is fast; a seed replays in another process; one peer can be
frozen while the others run; and a killed peer's `finally` blocks can do nothing that anyone sees.

## Libraries tried

One probe for all: 600 tasks, each making 8 calls a second for 20 virtual seconds. A call is two timers with random
latency, a future and an `asyncio.timeout`. That is 92,000 calls. Python 3.12.1, one run each, on a machine that had other
work.

| Loop | CPU a call | Peak memory |
|---|---|---|
| looptime 0.9 | 750 µs | 21 MB |
| simloop 0.2.2 | 57 µs | 205 MB |
| ours | 14 µs (15 µs on Python 3.11) | 22 MB |

looptime fakes time and nothing else, and was 50 times slower here. It also installs a pytest plugin that broke every
test with a fixture in an environment without pytest-asyncio.

simloop is the closer fit, and has things that we lack: seeded shuffling of ready callbacks and shrinking of schedules. We
did not take it. It needs Python 3.12, and `evoring simulate` is part of a product that supports 3.11. It was four times
slower, and took 180 MB more for 20 seconds. Its hosts crash and restart but we found no way to pause one, and a crash is
always silent, whereas we need SIGKILL (connections close) to differ from power loss. Its network and disk stand in for
sockets and files, while our ports sit above those, so we would have used only its loop.

## What we built

One heap of events, and one loop object for each simulated process. asyncio binds every future and task to the loop
that made it, so each callback arrives at its own process's loop with no bookkeeping, and pause and death are flags.
The loop is about 200 lines.

Details that were decided on purpose:

- **A killed process is torn down at once.** Dropping its tasks is not enough. The collector would close their
  coroutines at some later time, and their `finally` blocks would run inside whichever process was running then. So a
  kill cuts the ports, cancels the tasks and runs them to their end on their own loop.
- **Tasks hash by serial number.** `TaskGroup` keeps its tasks in a set, and cancels them in the order of their memory
  addresses otherwise.
- **Timers are a microsecond late**, and each process has its own offset on the monotonic clock. Code that sleeps for
  the rest of a deadline would otherwise spin on a rounding error.
- **After a pause, timers run before input**, in one batch. That is the order in which a starved peer finds that everyone
  has timed out.
- **Failed tasks are found by a sweep**, not by asyncio's "never retrieved" finalizer, whose timing is the collector's.

Ready callbacks run in order, as on a real loop. The variety comes from random latencies, sync times and faults.
