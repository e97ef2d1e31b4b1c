# Scenarios that could not fail

## The problem

Twenty thousand random scenarios had a failure rate near 1 in 1,000, while the ring lost finished work in ordinary use. They all had one evaluator a peer,
evaluations of at most 2 s, an endless space and a fitness that was never wrong. And the checker held a restart only to P2's 15 s, so it passed a kill that
lost ten finished results.

## What changed

The generator now varies the work (`work_shapes.py`). Its draws have a stream of their own, so that a seed keeps its ring and its faults.

| Fault | Check | Scenario with a planted bug |
|---|---|---|
| A finished result is lost on a working disk | After SIGKILL or SIGTERM the next start counts every one | `wide-peers-killed`, `long-evaluations-interrupted` |
| A space runs out early | All its structures have a kept result | `stopped-early-then-runs-out` |
| A budget is overshot | No kept evaluation begins beyond the largest budget agreed so far | `wide-peers-continued` |
| A wrong fitness | No machine with one passes its check, and every read is held to the fitness log | `wrong-machines` |
| A wrong list is called exact | What a majority has had 5 s to hear of is owed for good | `neighbours-retired` |
| A drain throws leaders away | `exact_to` does not fall with the ring's size | `drain-with-little-room` |
| A finish comes before a leader is archived | Its first acknowledgement precedes the finish | `tiny-budget` |

Before the product was mended, 13 of the first 150 such scenarios failed, all for a budget or a space.

## Wrong guesses

- **That many evaluators alone would show the lost results.** None of 50 wide scenarios with kills did. The simulated workers handed over in the order in which they
  finished, and a real pool hears first whichever rings. The simulator now does too, though the old salvage was gone by then and was not tried against it.
  The price is that the last few results of a partial count are not known by name.
- **That a budget can be exact under any fault.** A side that is cut off must keep evolving (P7), so it spends a share that the others also give out. The check allows for such work.
- **That the slow reads on shared cores were the ring's.** The simulator gave evaluators the same turns as peers, so 26 of them on one core made every loop lag by 0.1 s for good.
  Real ones run at a lower priority. With that modelled, seed 8801385 passes.
- **That asking the hubs a second time would get past a bridged split.** Six of 8 seeds still failed; see the next table.

## What it found in the ring

| Seed, commit | What | Cure |
|---|---|---|
| 8804937, `210b83d` | All three hubs were cut off. A peer that reached both sides carried their refutations, each of which voided a check that was under way. Reads were refused | A failed check counts whatever was refuted meanwhile, and a slow hub is pinged and passed over. With either alone 8 of 8 and 2 of 12 seeds still failed, and with both 0 of 16 |
| 200054, `14c8f46` | Both sides of a split were granted a structure, and a stop put both off. Later each gave way to the other, and it counted as known | A child that was granted does not give way |
| 200639, `84245c9` | Under loss, archiving took longer than the 6 s that the finish waited | It waits up to a minute |
| 230578, `9a50dc9` | Four of five disks went back to before the floor rose. A newer copy of the islands lacked what that floor had cut, and the list was called exact | The saved state carries the floor |
| 240055, `e8eab7c` | Results reached the peer up to 1 s late, which used up P8's 5 s | A leader is handed over within 0.2 s |
| 300752 and four more, `fb0d214` | A floor with fewer leaders arrived during a poll, which took the index for forgotten | The poll judges the index that it sent |
| 301884 and one more, `fb0d214` | An older ranking was joined to entries below a newer floor, out of order | It is sorted |
| 9507105 with `--elastic`, `1715008` | A holder's copy was ahead of the peer's own disk, so the spool was never read | The spool goes on from either |
| 9501285 with `--elastic`, `1715008` | Results kept coming during the last save, and the peer exited with 1 | Those stay in the spool |

The two faults at `fb0d214` showed once in 570 and once in 1,400 seeds, which a few hundred before a commit will often miss.

## The last one in a thousand

Each seed was traced on its own commit before anything was changed. Seeds from 13000000 are of `4c5c1d6`, those from 30000000 of `6a39a01`, and the other long ones of `b69b13e`.
Those from 12000000 to 12999999, and 30000074, are with `--elastic`. Each cause in the ring has a scripted test that fails without its cure.

| Seeds | Cause | Cure |
|---|---|---|
| 11084341 | **A wrong list.** Holders do not report a leader in its first second. A worse result for the same structure began that second again, and was listed in its place | Only a new or better result begins it |
| 13082047, 304731 | The floor had been saved and its index had not. Leaders that lacked a copy were not counted, so the index passed for forgotten, for good | A leader on any disk counts |
| 30000074 | The same verdict, as a smaller side's floor came before its leaders | A floor says whether a majority raised it. Waiting a few seconds would not do, since the side may be gone |
| 31002289 with `--elastic`, `7e6b72e` | The same verdict once more: all who had the index left, and their leaders were adopted a millisecond after the poll | The lasting verdict is deleted. It was wrong in all four seeds that showed it, and new leaders could hide a true loss before it was reached. No list is exact while the index is short |
| 11111300 | One poll overtook another, whose digest then matched nobody's | A second round follows whenever the index has changed, not only if this poll changed it |
| 11108010, 12114193 | A leader was archived in time, but its acknowledgement waited for a slow holder | It is logged once the pins are synced |
| 12103158, 12124200 | The finish had used up its wait for the archive while there was no majority | The wait begins with a majority. The first cure also kept a smaller side from archiving its own leaders (20152243, `d3e9ed2`) |
| 13091000 | **A peer spun for ever.** In a ring that had run out, its last child made it not stuck while put off, and stuck while claimed | Any grant ends being stuck |
| 11114083 | The question whether a twin can store was lost, and silence passed for yes | The answer is in the ping that finds it alive, also an indirect one |
| 11082141 | A voter that came back abstained once, and was not asked again for 30 s | It is asked every second |
| 30001583 | A stalled disk used up a hub's wait for starting peers, and their part of the budget was spent again | The wait begins with the first sharing |
| 32840001, `c7d5429` | A flipped bit renamed a column. SQLite's own check passes that, and rows could be written but never read | The scrub selects every column |
| 35320133 with `--elastic`, `01abfa2` | A peer on an old disk delivered a result 29 s after every done report, when the finish no longer waited for the archive | The wait begins again whenever nothing is left to archive |
| 32340383 with `--elastic`, `c7d5429`; 35850235, `01abfa2` | The run finished, or a finished run's config changed, during a read, whose poll then seemed to be from before the finish | The read goes by the epoch in which it began |
| 36360354 with `--elastic`, `a616714` | Until there is a floor a peer sends only its share, and it waited two polls too long before the next | It sends more once the index has the first. A peer with far more than its share can still keep a few ranks from being exact until there is a floor |

The rest were false alarms.

| Seeds | What the checker or the simulator had wrong |
|---|---|
| 11106283, 11089155, 12098295 | It worked out how many leaders fit from results over 5 s old, but newer ones take room too. Fewer now pass if the exact ranks fill half a segment |
| 13117063 | It counted a lost leader's later copies at an earlier read |
| 11087163 | On shared cores an evaluation seemed to begin later than it did, and so in the wrong life |
| 11103084 | A wild record of a 120 s evaluation is checked for two more, and the finish was due after one |
| 8805966 | It counted on a holder whose disk had been damaged long before |
| 32830222, `c7d5429`; 33840048, `d372d7d` | It took a wide peer's count for its first results, though a power cut had left any part of its spools |
| 22300802 with `--elastic`, `c8cc638` | It demanded archived leaders of a ring with one peer left of five |
| 20133902, `c66157d` | It did not see that a wild record was held, if its evaluator was killed meanwhile or the history was cut there |
| 36850199, `a616714` | It looked for a result that had lost to migrants, which a full disk then did not save |
| 37320648, 37330582 with `--elastic`, `d3e9ed2` | It took a leaver's last result for lost, as it was killed just after its hand-over; and a drained peer for one that gave way to its twin |
| 38300646 with `--elastic`, `91a5a0a` | It took two archived results for lost, as their peer was removed before it could report on them |
| 39810155; 39330072 with `--elastic`; `9b03f6b` | It demanded that a copy be whole, though its holder's disk was damaged too and the candidate was too new for any other |
| 39570038, `9b03f6b` | It demanded that the finish wait for a leader whose holders were all done and cut off |
| 13116051 | A damaged database had lost the first ring's config |
| 13089132 | A peer may exit if all its evaluations are killed before the ring has a result |
| 11124195, 31050108 | A fault was aimed at the holders of a best that had no copies yet, or did not exist |

Wrong guesses:

- **That 8808931 was the checker's.** The spool had lost its first lap, and the peer counted the rest as its first results. The chain in each spool entry had mended that since.
- **That ties explained the three seeds with too few ranks.** A rule for ties passed two of them, and the third had none.
- **That the saved table of counts is too old after a power cut.** No scripted case overshot a budget for it, so it is saved as seldom as before.

## How often `top` is exact

`evoring drill studies/exactness.toml`: 40 real peers, slept, one run, on `049cde3`. The top 20 were called exact in all of 1,542 reads in the calm, and all of 1,427 with a tenth
of the peers crashing a minute. So they were in all 178 reads of a simulated ring of 600 under churn.
