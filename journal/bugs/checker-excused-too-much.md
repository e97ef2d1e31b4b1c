# The checker excused more than the guarantees do

**Found by** a model that audited the checker against the guarantees, with scripted histories.

**How it showed.** Each history in the first column was judged as kept.

**Cause.** One idea of a harmless fault served every promise, whatever time the promise allows. And P2 was written before a loop of restarts was known to matter.

**Fix.**

| History | Now |
|---|---|
| An entry vanishes with holders that are wiped ten minutes apart, with syncs of 0.3 s or 6% loss | Repair is due with syncs of up to 15 s, 40% loss and 1 s of delay |
| A peer loses 120 results of ten lives of 12 s, with its holders up | The lives are added up |
| With a restart somewhere every 25 s, those three wipes excuse the loss of anything | A restart only stops the clock, and only if the machines that are down may have every copy that is left |
| `lost_entries` has any value | It is 0 while no disk is lost, and exact at the audit |

**Test.** `tests/proving/check/test_full_demands.py` has each beside the nearest case that is allowed.

**Cost.** None. The stricter checker found no fault in the ring, in 218 scenarios made for it: holders wiped 37 s apart with syncs of up to 14.5 s or 40% loss, loops of restarts, and neighbours that lose their disks together.

## What is still excused

- Loss over 40% excuses a missed repair, though P1 asks only that the link can carry the entries once.
- In a ring of hundreds under churn, two machines are always down, so three lost disks at any distance still count as a possible loss of all copies. That affects only entries whose holders no event names, what leavers held, and a fork's old results.
- After a disk is lost, `lost_entries` is judged only at the audit, since only then does the checker know what the ring holds.

## False alarms

Each has a test in that file, beside the nearest case that is still a breach.

| Seed | Why the ring was right |
|---|---|
| 441001443 | A peer reported done, and heard of new rules later in the same instant |
| 441002086 | An elite beyond the first 10,000 was a repeat, which the pages leave out |
| 600487720470 | A result had been outdone by three. One of those was evaluated again after a wipe, with a lower score, and the merged island kept that one |
| 600487724121 | The standing order retired six peers while every disk was full, and then all restarted. No disk had the retirement, so P4 demanded the refusal |
| 600487726180 | Nine of 16 voters had empty disks. The checker had not counted one whose snapshot was older than its join |
| 600487726483 | A fork with a budget of 12 had 15 results to import, and waited for more `archive.disk_mb`. The whole ring idled, and `status` said why |
| 600487724714, on later code | The standing order retired most of the only zone that was left. All of those had resigned with notice |
| 700000072 with `--peers 4-9` | A result's only weights were damaged while all other disks hung, so the exact ranks ended there |
| `test_full_core.py` | The run finished during the audit, and `status` showed that epoch |

The tests of these three are in `test_reviewed_excuses.py`. They have had no second reader.

| Seed | Why the ring was right |
|---|---|
| 710900045 with `--zones --peers 3-14` | A peer with 9 MB of state had waited 21 s for a holder, of the 150 s that P2 allows. It was then lost with its two other holders. The checker had wanted a third after 15 s |
| 1000000000365 with `--peers 3-8` | Three peers made up to 120 results of 300 kB a second, and many were elites. Some always waited over 1.5 s for their copies, so `niches` was incomplete. The checker had allowed that only for `exact_to` |
| 830700201 with `--elastic --peers 4-14` | Peers began no evaluation after their SIGTERM, and a partition kept the ring from agreeing that they were leaving |

In 830500503 with `--zones --peers 4-14`, four of the six voters that had retired a zone came back on older disks, and the other two stayed down. No running peer could know of that retirement, and two logged the retirement of a second zone, which never took effect.
The checker now allows that to a peer that knows no better, if most of those voters have lost their disks. Only that seed shows this excuse.
