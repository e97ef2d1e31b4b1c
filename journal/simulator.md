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

In a profile of 12 random scenarios, the simulator's own code took a fifth of the time and the peers' code nearly half;
most of the rest was built-ins that both call. We did not tune the loop further.

## What was wrong with it

| Found by | Fault | Change |
|---|---|---|
| The first run of real peers | A peer looped without ever yielding, and the simulator hung with it. | A CPU-time alarm raises inside code that lets no virtual time pass. |
| Running 150 seeds under two hash seeds | 14 replayed differently, though a test of 4 seeds had passed. All 14 had a damaged disk. Rows were deleted in the order of a set, so the same content lay in different pages, and the same flipped bit hit different rows. | The deletes are sorted, and then 150 of 150 agreed. A test now replays damage. |
| Reading the code | Killing a paused process ran the timers that had fallen due, so it could log an evaluation after its death. | They are dropped. |
| `kestrel`, and 2,000 peers | The guard against endless message storms tripped on honest bursts: islands that fill at once, and the join. | Evaluations are allowed for, and a storm has to last a second. |
| Seed 511 | A peer moved while all the addresses that it knew went away too. No protocol can find it, yet the run counted as a failure. | After the heal, the operator restarts groups of peers that no known address links to the rest. |
| The guard's own test | One timer that is always due makes 50,000 events in 0.1 s, just under the first limit. | The limit is lower. |

## Scenarios that passed and proved nothing

All 43 named scenarios passed the checker as soon as the peers ran. Assertions that each had reached its trap showed that
two had not:

- *The token lost with its watchers* killed the holder and four predecessors in a ring of 12, and no token was ever
  replaced. We had guessed that only the last few peers watch. In fact any peer that has passed the token on since the
  last pulse sends it again, and in a small ring that is most of them. It now kills nine, three times.
- *A minority with every done report* had a side of two. An outbox needs three peers, so the last report was only made
  after the heal. The side now has three.

The random scenarios found what the named ones did not: 9 of the first 200 failed. Those that we traced were restarts on a
disk that was intact but full, which the peer took for an empty one.
