# Late, stuck, and over the budget

About 35 failing seeds, most of them elastic, had other causes than a fork of the ring. Figures are simulated unless they say otherwise. Each cause in the
ring has a test or a scenario that fails without its fix.

## In the ring

| Seeds | Cause | Now |
|---|---|---|
| 12107229 | **The standing order's clock ran fast.** A peer merged a larger account of a member's downtime, and then added the past second, which that account already had. With ticks an eighth of a second apart and brisk gossip, an order of 20 s fired after 7 s | A second is added to the row as it was before that second |
| 12118161, 30000707, 22200690, 31002407 | The order was late. It waited for the token, then for probes, then for a round, and then for the next config before it looked again | The first three live peers act each second, probe in the last second before it is due, and do not wait for the config |
| 32330034 | My first cure probed during the round. On a slow network the probes outlasted its answers by 11 s | The round comes last, and counts only if it takes under 4 s |
| 12100333, 12083122 | A wide peer's state changed faster than its holders confirmed it, so it never had "handed over" | Results after the first third of the notice are saved, but not waited for. A leaver commits at once |
| 31007205 | A hub that fails is silent. A leaver waited for its answer through all of its notice, never resigned, and took the majority with it | It asks again after a second, with whatever it wishes by then |
| 37350373 | A newcomer's buffer overflowed and it lost the reply to a pull. For 9 s it took those entries from nobody else, so two leavers could not hand over | A pull of under 20 KB is repeated every half second |
| 38320761 | A fork's old results that were queued at a stop were still scored, which took two rounds of 120 s | They are taken back, and wait for a `continue` |
| 12113026 | An applicant knew only its join addresses, and all of those were drained | Every answer has the members' addresses |
| 11082141 | The last absent voter came back and abstained once. Nothing asked it again for 33 s | It is asked each second |
| 12084021 | On a split and lossy network several hubs voided each other's shares of the budget, and peers idled for 15 s | After 6 s a peer takes an even share, unless it is overloaded. With 8 s, its claims then took it over the limit in 36800238 |
| 31004326 | Queued evaluations were taken back only if the first peer to ask had an idle slot. A budget that was set late was exceeded by 70 | The hub takes them back whenever all that is left has been queued |
| 32360062 | A newcomer that became the hub numbered its sharing below the others' shares, which so stayed valid and were given out again | It gives out nothing, and learns the number |
| 33350366 | In the instant of a heal three hubs shared out the budget, each among the peers that it reached, and nothing prompted another sharing. The stricter check of the budget found this | The token carries the highest number of a sharing, which voids the rest |
| 11053 | The floor passed an entry between the poll that found it and the request for it, and the read was refused | It is searched for once more |

The note on the order's clock had said that it can only run late. That was true of merging and of adding, and false of the two in turn. Simulated clocks mostly tick
together, which hid it; those of real machines need not.

Three of four peers with 30 to 64 evaluators took 3.2 to 8.5 s to leave with 8 s of notice, and in two of nine runs one did not. With the deadline they took 3.1 to 4.6 s.

## In the checker and the simulator

| Seeds | Cause |
|---|---|
| 12083152, 14087051 | Before the founding no side has a majority. So after a partition that ended by then, the whole ring passed for a smaller side, and its space ran out |
| 12087031 | The checker guessed which peer had claimed an old folder. The true one had been given up |
| 12087058, 12098230 | With evaluations of 120 s, the operator stopped a fork in the middle of its import |
| 12101076, 11103084 | Not stuck: a far better record of 120 s was being checked at the stop, which took two more evaluations |
| 12124081 | On a shared core an evaluation's begin was logged as its end less its cost, so one that was in flight seemed to have begun later |
| 32800087 | Every disk stalled, and then every peer was killed, so nobody knew of results that only the spools had. Stalled time no longer counts towards the 10 s in which they must be heard of |
| 33360677 | A peer was done on a full disk, and `recover` then gave up all who knew that |
| 35300340 | The same, with every disk full and every peer gone within 50 ms |
| 36830259 | A smaller side had tried all 150 structures that there were |
| 37830231 | The ring had begun its whole budget, and submits held what the smaller side knew to be left |
| 39060013 | A third voter of seven died while a fourth was being removed. The majority went with that removal, and the checker blamed a notice 9 s later |
| 40009216 | A leaver handed over to the only other member, and both disks were then rolled back. The checker counted on the three copies that the ring kept later |
| 36340389 | A wrong machine, which the history does not show, claimed an old folder |
| 12106246 | What a leaver has in flight when it goes is made again by others. The checker allowed that only from its exit |

Two excuses went. Work near a partition was exempt from the budget for ever; it now counts once its peer has been in touch for 10 s. And a fork that was still
scoring was excused; the operator now waits for as long as scoring everything again could take.

## What was weighed

| Option | Outcome |
|---|---|
| A leaver takes no results after its deadline | Not built. It would give exact counts, but if the hand-over then failed, finished results would be on no other disk |
| A hub that fails says so | Not built. Its silence is what paces hundreds of askers in a ring without a majority |
| One hub acts on the standing order | Built first. It died while it acted in 1 of 400 runs with an order |
| Founders with a roster's id go ahead of their machine's check | Built first, so that a start need not wait. Wrong ones then ended as members that were down. Now every process without a config waits, and its status says so. `minimize` with 3 peers and 20 evaluations took 0.9 to 1.3 s on real processes, as before |

## Looking for more

Few random scenarios reach their budget near a fault, so two searches set it to run out there: within 6 s of a fault's begin or end (900 and 500 runs), and 10 to
20 s after the last heal (700 runs). None failed. Of 700 with a standing order of 3 s, one failed, and that was the checker's. The large campaigns found what
these did not, about one cause in 2,000 runs.

I looked for a mechanism to delete from `termination` and `change`, and found only small ones: one of a hub's two waits at its start, the asker's say in
withdrawals, and the roster's exemption from the check. A leaver's counts reach the ring in three ways, but each closes another gap. The two folders did not shrink.

## What I got wrong

The first fix of the log of evaluations rounded their begin to a microsecond, sometimes to before the `continue` that had caused them. That failed 3 runs in 1,000.
