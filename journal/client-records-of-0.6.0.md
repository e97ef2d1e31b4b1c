# Clients' records before 0.6.0

A model that wrote none of the ring ran real peers under faults, recorded what clients sent and got back, and judged the records against the promises.
The load script and the checker are not in this repository. They extend those of [earlier releases](client-records-of-0.4.0.md).

**36 records hold 263,302 requests and 716 faults. No acknowledged entry was lost. A fluke became the best for good in two ways,** of which one was fixed before the last records, and [the other after them](#a-fluke-became-the-best-after-a-restore).
All wrong answers came in runs with planted flukes.

| Commit | Seeds | Records | Requests | Faults | Wrong answers |
|---|---|---|---|---|---|
| `53d81ab1` to `d11b133e` | 6001 to 6065 | 27 | 206,011 | 531 | A false best, wrong `lineages`, and a front that was not `complete` |
| `77de79e1`, with the fixes for those | 6071 to 6075 | 5 | 35,975 | 107 | A false best after a restore, twice. `lineages` lagged |
| `f18b8700` | 6081 to 6084 | 4 | 21,316 | 78 | None, but the bug of the restore was still there |

A seed chooses the faults and not their timing, so a few clean records are weak evidence for a fix.

## Method

Rings began with 5 to 9 peers, each ring in its own network namespace. Up to five shared 8 cores of a busy machine. Faults went on for 40 to 170 s.
The 149,972 evaluations **slept** for about 0.05 to 1.5 s. A structure carries its own score, and the fitness function's own log is the truth.

Six or nine clients read, submitted and changed settings at unevenly chosen peers, also at those that were down. Another ran `history`, `export` and `backup` again and again.
The requests include those commands and the audit at the end. Of them, 197,148 succeeded, 16,320 got 503, 38,134 got no answer, and the rest were refused.

| Of the 36 records | Had |
|---|---|
| 15 | A noisy fitness |
| 15 | Flukes: 1% to 20% of the structures scored 5 too high, except in a repeat |
| 20, 18, 12 | Zones; several objectives; weights of 0.3 to 2 MB |
| 6 | `isolated`, with a scratch file in every evaluation. Three times a file that they read was edited in the real project |
| 4 | A history so small that rows were deleted for room |
| 27 | A restore of a backup at the end. Ten of those backups were taken while a fluke waited for its repeat |
| 4 | The loss of three holders at once, at the end |

| Faults | Count |
|---|---|
| Kills of one peer, neighbours, a zone or all; SIGTERM; crash loops | 204 |
| Partitions, also one-way and bridged, and packet loss | 164 |
| Stops, budgets, changed settings and edits | 114 |
| Drains, notice and retirements, some with a kill meanwhile or a wipe straight after | 97 |
| Empty disks; old disks; full disks | 37; 16; 12 |
| Pauses | 39 |
| Joins | 33 |

## The promises

The earlier checks cover P1 to P9, the elites, backups, the history, counts and commands. A record now gets the time of one repeat before `top` must list it. These checks are new, in all but the first two records:

| Promise | What was demanded |
|---|---|
| Records are repeated | No best is above the best score that a repeat has given. No list or read has a fluke, unless an export warns of it. Every fluke is repeated. A fluke's weights are never served (from seed 6051) |
| `winner` | In an exact run it is the best. In a noisy run its mean is within five standard errors of the truth, its error and count fit the log, and it is archived and exported with its weights. At the end all peers, the export and the backup agree, and it is close to the true best. No repeat is listed as a draw |
| Shifts | No sound machine is held, and no result is flagged |
| `unfound_entries`, `lost_entries` | Both are 0 unless three peers are away. With three holders down, and then one, the first is exactly the number of acknowledged ids that no list has. Once all are back on empty disks, the second is. Those numbers were 19 to 112 |
| Leavers | A disk that is wiped just after a drain or notice costs no entry, and no more than 15 s of work or history |
| `under_replicated_s` | At most 30 after 30 s without a fault. At a peer that is cut off alone, at most 8 s less than the age of its first result since |
| New senders | A restarted peer has caught up within 10 s, also under packet loss |
| `isolated` | No score shows an edit or another evaluator's scratch file, and nobody takes turns |
| The history | Each row that was once read is in every later read of a calm ring, unless its own disk was lost too soon. A repeated backup drops none. `missing` covers every absent row and every gap in a peer's numbers, also after kills and deletions for room |
| Restores | The restored run finishes with everything that was acknowledged, and with no fluke |

Each of the 24 new checks caught a falsehood that was planted in a record, and one record was doctored in 32 earlier ways, all caught. The last release's checker missed deleted rows of the history; this one caught all 16 single rows that were deleted.
Five plants were missed in other records, by three checks that apply only while no other fault is near.

## Breaches

### A fluke became the best of a live run

Seed 6042, on `a0ddc5a3`. A peer that was cut off found a fluke of 7.0007, and was retired while that waited. Three adopters each repeated it, and the first archived the true 2.0007.
On the other two the fluke was still the best of its lineage. Every peer keeps a copy of the best, which it fetches by id from a random peer, and that fetch fell back on lineages' bests.
The record shows the effect: `weights` gave the true bytes at 179 s and the fluke's from 184 s, beside a `get` of 2.0007. At 216 s a client submitted that structure, and the copy was archived as the best.

The first guess was that an island had kept the fluke, and that the submit had taken it from there. No live disk had it among its island state, and a submit of an archived id does not look there.
`50ea6a12` keeps waiting records out of the lineages' bests, and refuses a copy that is above the best.

### A fluke erased the best of its lineage

Seeds 6023, 6024, 6033 and 6042. A waiting fluke took its lineage's place on its peer, and the failed repeat emptied that place. `lineages` then showed a worse result, although every peer answered.
In the first three, the finder had a fluke of that lineage just after the missing result; 6042 was not followed that far. In 6061 the flukes were on other peers, and in 6052 of other lineages. Adoption and the limit of 16 lineages would explain those, but that was not confirmed. The same commit fixes the cause.

### A fluke became the best after a restore

Seeds 6072 and 6074, on `77de79e1`, both with two objectives. Such runs pass their islands' elites to other peers, waiting records included. The finder drops a fluke when its repeat fails, but the migrant stays.
Both backups have one as a plain member of one island, not marked as doubted. The import posted members as results without a repeat, so the restored run finished with the fluke as its archived best, and called every rank exact.
The other eight restores of backups with a waiting fluke were right.

`0188ac81` scores an imported member again if it is above every leader. On that commit, both backups were restored again and ended with a true best. No whole record was made on it, and no fork was tried.

### A backup's front was called complete

Seed 6052. `front` of a backup said `complete` while four of its members waited for their repeats. The live ring said that it was not. `77de79e1` fixes that.

## Other flags

| Seeds | Flag | Trace |
|---|---|---|
| 6071, 6072, 6074 | `lineages` lacked results that were 7 to 17 s old | The six that were followed were true records, in a queue behind flukes, and all were listed later. `top` called no rank exact meanwhile, but `lineages` has no way to say so, and the reference named no such exception |
| 6051 | No finish within 130 s of `stop`, so no exact rank, and ten flukes without a repeat | A fifth of the results were flukes, at 1.5 s each. Every adopter of a leaver's state repeats each of its waiting records, one at a time. The queue was still shrinking |
| 6045 | Two results were in no list and no history | The noisy run had no baseline yet. Each peer that was for a moment the lowest one up held its next result, and drew a baseline of its own, for 53 and 68 s. Their drain took 45 s. Both structures were evaluated again elsewhere, so this is a stall |
| 6022 | No repeats behind the winner after 2,855 evaluations | A `stop` cut the first contest short, and its repeats counted as spent. The answer said that it was one draw. The manual now says that this can happen |
| 6084 | The winner was far below the best | It was chosen after 1,635 of 2,839 evaluations, and the run ended by `stop`. The manual allows that |
| 6053, 6063, 6064 | No repeats behind the winner | The script's function looked at its parents, for which the manual promises one draw. It was changed |
| 6011, 6014 | An export of a backup listed a fluke | With the promised warning and no exact rank. The checker had expected other words |
| 6011, 6013, 6014 | `failures` had more than the failed evaluations | It also lists a failed repeat as a cause. The checker now leaves those out |
| 6022, 6023, 6024 | The restore failed | The script gave `run` an option that it lacks. These are not among the 27 restores |

One more run ended in an error of the script, and left no record.

## What was not checked

- That a real shift is caught, that recorded messages cannot be replayed, and `target_fitness` or `rescore` with a winner.
- Slow or narrow links, and so P1's and P9's conditions on them. Waves with weights of over 2 MB, and notice that runs out.
- Slow or damaged disks, and the loss of unsynced writes. A killed process leaves the page cache intact.
- `minimize`, `join`, forks, upgrades, `recover`, the standing order, private files and the dashboard.
- Evaluations of over a few seconds, rings of hundreds, runs of hours, and every target of speed.

## The wide island, breeders and the distribution

A later check, again by a model that wrote none of the ring, used these parts together with zones, large files and backups.
**38 records hold 129,695 requests and 276 faults. Nothing was lost that the promises cover, and no score or weights were wrong.** On full cores `top` was up to 15 s behind, and the goodput in `status` up to 11.5 points too high.

| Peer code as of | Seeds | Records | Requests | Faults | Evaluations | Restores |
|---|---|---|---|---|---|---|
| "Let the model take two further steps after a whole generation, and keep the islands' queue short beside it", and "Say no more than those runs show" | 21 to 41 | 21 | 85,220 | 173 | 145,422 | 20 |
| "Hurry that proof only for small results" | 51 to 69 | 17 | 44,475 | 103 | 78,285 | 11 |

Rings began with 5 to 12 peers of 1 to 4 evaluators, in three zones in all but one record. Evaluations **slept** for 0.02 to 0.5 s. Up to four rings shared 4 cores, on a machine of 32 whose load was 15 to 220.
Of the faults, 71 were kills or crash loops, 11 power cuts, 18 wipes of a disk or zone, 15 old disks, 63 partitions, 10 pauses and 5 links narrowed to 20 Mbit/s. The rest were stops, budgets, changes of members or settings, a full disk, and functions that hung or slowed.

| Records | Search |
|---|---|
| 11 | The wide island, with 25 KB of weights and 5 to 100 leaders. It gained steadily, or in bursts with plateaus between, where a lost leader stays missing |
| 8 | Breeders, ending by `stop.cost`. In five, a kill hit only the peer's own process |
| 7 | OpenAI-ES on 6,000 numbers; once CMA-ES on 40 |
| 5 | Results with 1.5 MB of files |
| 5 | Peers whose function hung, or ran eight times slower, for 19 s |
| 2 | Archives of 6,000 and 10,000 leaders, listed in pages |

The script extends that of 0.4.0, so it lacks the checks of flukes and winners above. Its 32 planted falsehoods were caught again, and each of 22 new checks caught one. Two plants were missed in records that had no case for their check.

| Promise | Cases in the last 17 records | Result |
|---|---|---|
| P1, P3, P4 | 11,166 reads of acknowledged entries; 45,495 lists and rows; 16,541 reads of the best | Held |
| P8: the exact ranks are true | 4,768 lists, 61 reads at a finish | Held, but for three lists of seed 69. They lacked results of a peer that had just joined, and counted one peer as `unreachable`, which P8 allows |
| P8: at most 5 s behind, from 10 s after a fault | 2,055 lists | Missed in five records; see below. Of all others, the worst was 4.8 s |
| The leading 16 lineages | 810 | Held |
| Costs | 605 statuses, 26 checks of histories | No sum was above the function's bill. Over all records, eight ends with no fault near were 0.7 to 1.7 above `stop.cost`, where a child cost 1.2. One through partitions was 5% above |
| Paid children are evaluated | 4 ends | Held. Over all records, 20 of 21,419 were not, each made just before a kill or a lost disk |
| One distribution, which no fault sets back by over about 15 s | 479 samples of a peer's median score | Held |
| A restore has what was acknowledged, the backup's history and cost, and its distribution | 11 restores | Held. In one, the first 30 or so samples were drawn at the start, before the distribution arrived |
| No sound peer is called stuck or slow | 3,359 statuses | Held |

### What fell short

- **`top` lagged on full cores.** It was 8.6 to 10.5 s behind in four records of OpenAI-ES, and said so in `exact_to`. The first guess was that only the wide island holds leaders back. But a wide island that ran beside the last one, at a load of 220, was 15 s behind, so overload is enough to explain it. No record was made on idle cores. In two more records, under 90% of the lists were wholly exact.
- **Goodput is too high when evaluations are quick and cores are full.** It was above the function's log by 0.4 to 1.9 points at 0.2 s, by 1.4 to 2.6 with files at 0.5 s, by 3.3 to 5.1 at 30 to 50 ms, and by 7 to 11.5 with OpenAI-ES at 50 ms. Those are of runs with no earlier finish. An evaluation's time includes up to 50 ms after the function returns, and the making of a sample's weights. The share of each was not measured.
- **Three of nine hangs and slowdowns were not named within their 19 s.** The others took 6 to 14 s. One peer was mostly evaluating submits, which are not timed, and was named at its fifth child. One had made only 15 evaluations. One hang followed a slow spell on another peer, which raises the limit.
- **Many backups of a gaining search have no exact rank,** since a record is waiting for its repeat. Their restores ended exact.

Two more records, which are in no count above, followed "Keep the paid children that wait in a backup, and evaluate them after an import". One had breeders, four faults and a restore, in 1,618 requests: nothing was lost or wrong, and `top` was up to 7.5 s behind at a load of over 60. It did not check that the restore has those children.
The other had OpenAI-ES and no fault, as the load fell to 55. `top` was at most 3.4 s behind, but the goodput was still 9 to 11 points too high.

Other flags came from the script: it wrote logs into the project, took equal scores for one id, charged for failed evaluations, asked for too large a `k`, and restored a noisy run with another variable.
Not checked: the targets of speed, `Command`, batches, rate limits, fleets, forks, damaged disks, unsynced writes, and rings of over 12 founders.
