# `python -m blackbox` on 0.6.0

**On `6072f07a`, 97 of 124 scenarios passed and 27 failed. No check found an acknowledged entry lost beyond P1's terms, a best that fell, or a wrong rank that was called exact.** One failure was a wrong answer: [the count of lost entries came late](#the-count-of-lost-entries).

The machine had 2.4 to 11 runnable processes a core, and its host took 20% to 40% of the cores' time. Other heavy jobs shared the cores at first. Each failure was traced in its record, and no check was changed.
Eleven scenarios were then played again, one at a time on three cores, at a load of 0.8 to 2.8. The other 16 were not. The control is 0.5.0, and ran for two.

## The count of lost entries

In `three-neighbours`, `status` said 0 lost entries 15 s after three disks were wiped. By the audit every peer had the true 13.

**A wrong guess** was that load explained it, since one of the three had needed 11 s to start. But the scenario failed again at a load of 0.9, and so did 0.5.0.

In a ring of 9 to 32 peers, a heartbeat leaves out its census if the last is under 2.25 s old. It then also left out the search for losses. A reader of `status` takes a census itself when the last is older than that, so frequent readers took them all.

The search now runs on those heartbeats too ([test](../tests/peer/test_lost_entries.py)). These are the seconds from the wipe to the count, in one run each:

| Ring | Without the fix | With it |
|---|---|---|
| 12 simulated peers, no reader | 4.0 | 4.0 |
| One read a second | 7.5 | 5.7 |
| Four a second | 25.7 | 4.0 |
| Up to 20 a second | Over 90 | 4.0 |
| `three-neighbours` | 15 to 18; 15.6 with 0.5.0 | 5.2, and it passes |

**Still open:** an overloaded holder of the token does not search either, and `status` hides `unfound_entries` once every member is up. So the first record went from 22 unfound to no count at all, and then to 13 lost. In the simulator that gap was 0.1 s when idle, and lasted as long as the overload ([test](../tests/peer/test_late_counts.py)).
To show the old count meanwhile would bring back [a false alarm](catalogue.md#unfound-is-not-lost).

## Too few exact ranks

In 21 scenarios, 936 lists of a calm ring called too few ranks exact. For each, we looked for a result above its first unsure rank that had got its copies over 1.5 s after its evaluation.

| Such a result | Share of the lists |
|---|---|
| A record, whose repeat had ended over 1.5 s after it | 83% |
| Only other results | 13% |
| None was found, in `short`, `five-copies`, `copies-are-restored-in-time` and `readers-everywhere` | 4%, not traced |

So repeats are part of most, and load is what makes them late. With evaluations of 0.1 s, the median repeat took 0.3 to 0.8 s at a load under 5, and about 3 s at 10. There the median result waited 13 s for its copies. Six of these scenarios were played again, and had no such list.
The wide island was not tested apart, and no control ran under the same load.

P8 allows a lower `exact_to` "while a result has waited over 1.5 s for its copies", and "while a record has waited for longer than one repeat". The check excuses neither, since it takes no excuse from a peer. So it demands more than the guarantee, which an idle ring normally gives.

**`slow-evaluations-interrupted` fails at a light load too,** with 66 lists at first and 152 at a load of 1.6. 0.5.0 passes it, as it repeats no record.
A record that a peer finds in its saved state counts as overdue at once. Its repeat waits for the machine's check and then for a job, each of 6 s here. So no rank was exact for up to 20 s after the restart, and one record was listed 28 s after its evaluation.
That explains both spells of the first record, and four of the six in the second. In a fifth, a record had waited 18 s. The sixth was not traced. It is a [known issue](../docs/known-issues.md).

## The other failures

| Scenario | Failure | Cause | Played again |
|---|---|---|---|
| `crash-during-start` | `start` gave up | The scenario kills peers in the order in which the client tries them, so it took the request for [a deadly one](bugs/one-submit-crashes-every-peer.md). A start is safe to repeat, and is now sent on. **Fixed** | Passes |
| `wrong-machines-make-no-majority` | Two refused machines logged `internal_error` as they exited | Closing the evaluators gave a waiting check its turn, and it wrote to a closed socket. **Fixed** | That is gone. It called a peer idle that was checking a record for 6 s, since the function's log omits checks: a false alarm |
| `finders-of-records-die` | A kill lost a finished result | It had returned 0.22 s before the kill. The check allows 0.1 s, and P2 allows 15 s. The delay was not traced | Passes |
| `copies-are-restored-in-time`, `every-kind-of-disk` | A paused peer began two submits | Each was sent before the pause was logged, and began 4 to 6 s after it, where the check allows 3. None was acknowledged then. A submit that is withdrawn is queued again until the pause is logged, which is the likely cause | Both pass |
| `copies-are-restored-in-time` | Copies were not restored | No acknowledged submit was on the frozen peer, so the sample was empty | Passes |
| `every-kind-of-disk` | `get` named a holder 4.6 s after its end | The known issue of overloaded cores | Passes |
| `repair-without-tcp` | 39 of 40 submits were acknowledged | One got 503 after 28 s, since it lacked copies. The scenario ended before its fault | Passes |
| `hot-entries`, `lost-entries-are-counted` | The harness raised | A submit had no answer within 8 s, and the scenario read its body. Few or no submits were answered at that load | Both pass. Side by side on three busy cores, both failed again |
| `short`, `five-copies`, `rolling-restart`, and others above | Reads were refused, or peers idled | Overload is likely, and many refusals say so. Not traced further | `short` passes |
| `crowd-at-one-peer` | A crowd of 1,200 readers got no answers at first | Not traced | No |
| `crowded-rejoin`, `crowded-reads` | `start` or `stop` did not succeed | 48 and 32 peers share one core, which is a known issue. Not traced further | No |
| `readers-at-30-peers`, `readers-at-56-peers` | Reads were refused. In the second, a smaller side idled for up to 17.5 s, and a wiped peer took 29 s to rejoin | Not traced | No |

## The search for losses on a full core

With the search added to every heartbeat, `test_a_ring_needs_no_recovery_on_a_core_that_is_twenty_times_as_slow` failed. A crowded core now leaves the added search out, as it already leaves out every search when it is overloaded, and the test passes.
**That shows little.** One of twelve seeds of that scenario needs `recover` either way, and the change only moved which one. The test passes by its seed, and its fault is the known one of notice on overloaded cores.
On a crowded core, frequent readers can therefore still put off the count of lost entries.
