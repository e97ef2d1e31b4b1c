# Clients' records beside the wide island

Late in 0.6.0 the ring gained the wide island, spaced repeats, leaders on the beat, a paged index, passing over slow peers, observers, planned restarts and gradual adoption. A model that had written none of them recorded what clients saw while real peers failed, and judged that by the promises.
It found one wrong answer and one flaw of the search, and fixed both. No acknowledged entry was lost, the best never fell, and no live ring listed a fluke.

## Method

It is that of [the earlier records](client-records-of-0.4.0.md). Each run has 5 to 14 real peers at first, on four shared cores, with slept evaluations of 0.03 to 2.5 s. Nine clients read, submit and change settings, and an operator takes backups, exports and histories.
For 150 to 210 s, three lanes of faults overlap: processes and disks, the network, and commands. The truth is the fitness function's own log.

The judge covers P1 to P9, the front and the niches, the history and its counts, backups, and the order of commands. These parts are new.

| Added | What the judge demands |
|---|---|
| A child's score depends on its parent's weights, and the search keeps improving | Each parent's weights are whole and its own. A repeat gives the same score, also after a restart |
| One child in 50 to 5,000 scores 1,000 too high, once | No answer or event shows that. An export of stopped disks or of a backup may, with its warning and no exact rank |
| Every peer is killed or stopped at once | The first children afterwards have a parent as good as the best of 15 s before |
| A planned restart with one peer down, and one onto an old disk | P4, and reads return without the absent peer |
| A peer runs for 0.12 s in each second, for 14 to 30 s | P8, with its exception only while the peer is passed over |
| One of three machines has most of the peers, and is killed or wiped | Each acknowledgement names two machines |

To see that the judge can fail, 36 falsehoods were planted in a record, and it caught each. A build that repeats no record was caught too, in 592 of 1,440 answers.

## Results

| Commit | Records | Rings | Breaches |
|---|---|---|---|
| `3071f2f5` | 3 | Zones; observers | One export of a backup, below |
| `bdd8aa64`, `b51d306e` | 3 | Weights of 3 MB; old and full disks; 6,000 leaders | None |
| `d2db3162`, `caf7618e`, `f5bf5ab5` | 6 | 14 peers; two objectives and niches; observers; noise; quick and slow evaluations | None |
| `286334ab` | 3 | Zones; observers; weights of 3 MB | None |
| `33d689fe`, with the same code | 3 | 12 peers under all kinds of fault; 6,000 leaders; two objectives and niches | None, but for the last false alarm below |
| `6c25258e`, after a last change to passing over | 3 | Zones; observers; weights of 3 MB | None |

That is 120,884 requests, 110,651 evaluations, 531 faults and 163 flukes. The last row has 15,881 requests and 68 faults.

Of 52 stops of every peer, 44 set the search back by nothing, and seven by 2 to 12 s. The other is the false alarm. In the first 18 records, unless the run was being stopped, the first evaluation began 1 to 7 s after the first launch.

## What it found

**A backup could call ranks exact that lacked a result of its own history.** It began while the run was finished, and an operator continued the run before it ended. It kept the finish that it had seen first, and a finished run has given up the records that wait for a repeat. So its export left one out, with no warning. 0.5.0 has the same code. A backup is now of a finished run only if every round sees the same finish ([test](../tests/ring/test_backups.py)).

**A peer that missed the news of a fluke bred from it until its restart,** for 46 s in one record. [It now drops it](wide-island.md#forgetting), at a later rise of the listed best ([test](../tests/peer/test_unheard_flukes.py)). Amid other faults, a fluke was still a parent for up to 33 s. With weights of 3 MB, and so without a wide island, one was a parent for 81 s, which was not traced.

## False alarms

- The history and `failures` name flukes, as they should. The first judge did not expect that, nor the words of the export's warning.
- A list lacked a record that was 5.1 s old, which is within P8's second exception. The first record was judged without that.
- With two objectives, the first children after a power cut had parents from 34 s before. They were the nine that began before the run was stopped again. The best, which was 4 s old at the cut, was listed at once and bred from later.

## What it does not show

The machine was crowded, and all peers shared one disk. A kill drops no unsynced write. Planned restarts were made by handing the token to `evoring peer`, and not through `evoring up`.
No record has a distribution, a restore or over 22 peers in all. The judge is lenient for some seconds around each fault, and faults were frequent.
[The changes to tests and guarantees](changed-tests.md#the-second-reading-of-the-growth-of-060) were read at the same time.
