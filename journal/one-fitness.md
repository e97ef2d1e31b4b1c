# One fitness for the whole run

## The problem

0.2.0 compared peers only by a declared `identity`, which few problems have. An `evaluate` that was edited between two starts, or one
machine that computed differently, mixed its scores with the rest. P4 then keeps a false best for ever.

## What was weighed

| Option | Why not, or why |
|---|---|
| Refuse another hash of the code | A comment or a fix to `breed` takes peers down, and the same code on a broken machine passes. |
| `init` evaluates a few structures and puts them in the run file | It needs no protocol. But `init` would take as long as those evaluations, on a login node; random structures say little about the region of the best; and old run files have none. |
| Score known results before each start | A slow evaluation misses the 2 s to the first evaluation at every restart. |
| Another machine confirms every record | The only option that lets no false best through. But a search that improves steadily sets records with a large share of its results, and repeats may be 0.1%. |
| Doubt, hold, and vote | Built first, and removed; see below. |
| **A reference, and a test of the evaluator** | The second row, with its three objections answered. Chosen in the end. |

## The vote, and why it went

A peer held a doubtful result, and all later ones, while other peers evaluated it again. It took 367 lines and state in four other
classes, and was removed by "Delete the vote on fitness". Every fault had one of two causes.

| Cause | Seen |
|---|---|
| Held results were outside the saved state | With 10 s evaluations and SIGTERM every 17 s, a real ring kept 0 of 7 results and exited 0 |
| The judges were whoever was near | 8 stale machines that joined together confirmed each other, and all of the top 50 were wrong. One that was cut off for 5 s confirmed itself. Refused newcomers were voters already, and took the majority |

A peer's own best was its yardstick, so one fluke barred an id for good, and a loss that had converged to 0 failed on one bit of rounding.
20,000 random scenarios saw none of this, since their fitness was never wrong and their evaluations were short.

## The design

The evaluator fingerprints its *inputs*: the machine, the environment, and the size and time of each file that the problem opens
(an audit hook sees those) or names. A fingerprint decides only *when* to check. The check is in `host/evaluator/check.py`, the simulator runs the same
class, and `peer` knows nothing of it.

| Objection to a reference | Answer |
|---|---|
| `init` would take as long as an evaluation | It gives up after 10 s and records only a hash of the code and data. A machine with that hash needs no test |
| A random structure says little about the best | Changed code must also reproduce one of three best results |
| Old run files have none | The first two results stand in. Peers give them to anyone who has the secret, beneath membership |

Choices that were not obvious:

- **The worker holds a doubtful result, not the peer.** The worker takes no other job, so no order of results is disturbed. A result under which an input changed is
  not spooled, since the edit may be undone before the next start. A wild record is.
- **Any one of several samples is enough, and one sample alone convicts only after an edit.** Selection gathers flukes at the top. The price is an edit that touches only the very best.
- **`init` takes the median of up to five results.** The reference scales the tolerance, up to a size of 1. For a quadratic loss in float32, 7% of single draws are too near 0 for that.
- **The run file names the data files that its hash covers.** Otherwise a log that the source names, and that exists only after the first evaluation, would change the hash and stop a noisy run.
- **A refusal is remembered,** or a restart would trust the unchanged fingerprint.

The tolerance is 1e-4. The pitch problem, with OpenBLAS held to its Nehalem and Sandy Bridge kernels and numpy's AVX2 off, moved 24 results by
at most 5e-8 of their fitness (`python -m studies.rounding`). Longer training may amplify that, so two results also agree if `rescore` confirms each.

## What failed

- Every wide record was first held for two more evaluations, whatever they cost. The checker found P8 breached within 30 seeds: after 8 results an honest
  record can be 3 times the usual distance, and 1.8 s evaluations then hide it for over 5 s. Where the check took over 2 s, the margin became 30.
- That was not enough. On 32 real peers on one core, the messages of a quick check alone hid records for up to 6.1 s. And a held record was in no spool, so a kill lost it
  without a report, and the checker excused that. See below.
- A file that is newer than the evaluation that read it was taken for that evaluation's output. An edit within 10 ms of the start got one wrong
  result through, seen on a busy machine. A file that is known as an input now always counts.

## Holding a record, again

[Every record is now repeated](repeated-records.md), which replaces the margins of this section and the next.

| Option | Why not, or why |
|---|---|
| Hold nothing | The least code, and no exception to P8. But a broken device that makes a loss 0 once would own the best for good (P4), and end a run that has a target |
| Hold a wide record for at most 1 s | A timer, and a second rule for when a difference has shown but is not confirmed yet. It protects only evaluations under 0.5 s |
| Have the next process repeat a spooled record | The parents must be kept too, and the restart waits for two evaluations. A restart holds none of its first 8 results anyway |
| **Hold only a wild record, and spool it at once** | One rule whatever an evaluation costs. A process that finds a check cut short reads the spool only once it has reproduced the reference |

The price: where evaluations take under 1 s, a machine that goes wrong can now set one false record that is wide but not wild, as it always could where they take longer.
It is stopped right after. A wild record is in no list until it has passed, which may be more than P8's 5 s.

## What is left

A machine that goes wrong while it runs, with no file changed, is found by its first wide record or within 2,000 references' worth of time. Its scores count
until then. A run file with neither reference nor hash takes its fitness from whoever founds the ring.

A difference that no hashed file shows, such as an environment variable or data that only another program finds, passes in three cases:

| Case | Why no test closes it |
|---|---|
| A noisy run | Nothing bounds the noise, so any finite set of scores is possible on a right machine. A test that catches a shift refuses right machines at some rate, and a small shift passes. Hashing the environment would refuse every cluster |
| A slow run before its first result | There is nothing to repeat. If founders repeat each other later and disagree, only a vote could say who is right, and that was removed |
| Evaluations over 10 minutes, on a requeued member or with `trial()` | A test costs a whole evaluation before the first result. A machine that lives for less than two would never contribute. So it is tested after its first result |

Of founders that differ in a file that `init` neither saw read nor found in a folder that the problem names, the first to read it is taken to be right. The others are refused, so scores do not mix.

## When a machine is checked

| When | What is evaluated again |
|---|---|
| A restart with the same code, data, environment and machine | Nothing |
| A new machine, environment or data folder | The reference, once for all evaluators. If it comes out only nearly, one of the best results too. In the third case above, with the run's hash, that follows the first result |
| The code or a data file has changed, also under a running peer | The reference, and one of the peer's three best results with its parents. A newcomer fetches those from the ring |
| A record | The record and the reference, [before it is listed](repeated-records.md) |
| The best has become so small that the last repeat's error would not pass | One of the best results |
| While running | The reference, for 0.05% of the time |

These evaluations are in the history but in no count or budget, and have `EVORING_CHECK=1` in their environment. A score that differs is
tried again, so one fluke stops nobody. An evaluation that fails, say for a missing file, is reported and tried again until it works.

If an evaluation takes over 10 s, `init` records only the hash, and the run's first two results take the reference's place. They also do in
a run file from before 0.3.0, and in `minimize`. Until those results exist, a machine with another hash waits for them.

[The snapshot](snapshot.md) has since replaced this rule of 0.3.0. Files count if Python opens them, up to 1,000, or if the source or an option names them, and so on through the scripts and modules among those.
In a noisy or slow run, peers note the files and the outputs that `init` did not see, and tell newcomers. The hash leaves out comments, installed packages, and
files that the problem writes. A machine that goes wrong with no such file changed is found by the last four rows, and its scores count until then.
