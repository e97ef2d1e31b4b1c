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
