# The bugs that testing found in the ring

Numbers are seeds of `evoring simulate --random`, on the code of the time; most are kept in `tests/proving/sim/regressions/`.
*Independent* means a model that had not written the code, with its own harness or by reading. Mistakes of the checker are in
[checker.md](checker.md), and those against our dependencies in [dependencies.md](dependencies.md).

## Wrong answers and lost data

| Bug | Found by | Fix |
|---|---|---|
| A peer on an intact but full disk looked empty, because opening it needed a write | 13, 69, 171 | The tables are found by a read |
| A state with unreadable members replaced the holders' intact copies | 161 and a dozen like it | Each holder is asked before its copy is replaced |
| Holders that had refused were shunned for 30 s, so copies went stale | 867 | They stay on the list |
| An index vouched for an entry that a scan of the disk could not find | 975 | The scrub checks SQLite's structure |
| `lost`, although the hub had found a copy: its holder was not yet in the newcomer's table | 2269, 3092 | A holder that has just answered counts as there |
| A stale state on one side of a split, with a holder in reach: the poll was still waiting for the other side | 3290, 104681 | Likely holders are also asked directly; patience is 5 s, not 3 |
| A twin fetched a copy while it moved on, or after it had been replaced | 3001, 104699, one drill | It fetches again |
| Two twins that left at once handed their archives to each other | 101825 | A process gives its archive and facts to its own successor |
| Wiped peers kept `new` after the run proved to be going on | Long scenarios; independent, on real peers | Only a [sure](sure-peers.md) peer says `new` |
| A wiped ring said that the archive was empty while one peer held the best | Independent, on real peers | 503 until every peer has answered |
| An old disk passed as `resumed`: to save bytes, only a few peers vouched for each of many restarting at once | 500296 | All do |
| A 404 just after a heal, without asking a holder that was still believed down | 102307 | A miss also asks the absent |
| Results from the spool were credited to the wrong life, or with a gap | 4473, 5209, 103986 | Matched by job number, and only an unbroken run |
| That fix stopped at a committed submit, and so lost the results after it | Independent, on real peers | It steps over later jobs |
| That one stepped over a child that had been bred and evaluated since the commit, and lost it | 802402 | A version records its last job number, and later results are salvaged too |
| Then two lives with the same random job numbers could count a result twice | Independent reading | A life numbers its jobs a random way above its ancestors'; a fixed way gave two lives from one state the same numbers |
| `resumed` without 20 s of work: after a rollback of the whole ring the later life had the lower boot id, and news of it was dropped | 1200357, by the independent checker | The survey keeps the last life by time as well |
| The same, when backups that returned earlier had overwritten that life's row in the ledger | The next independent check, 8 of 12 seeds of its scenario | A ledger remembers such a row until its peer is at work again |
| Salvage dropped a whole table whose row numbers had grown sparse | Independent reading | It gallops over damage and searches back |
| One failed read at a start was taken for an empty disk | Independent reading | Reads are retried for 2 s |
| **The best fell after a power cut with five old disks and one late machine of ten**; also after a repeated `start`, and with retired peers voting | Independent, on real peers | [Sure peers](sure-peers.md) |
| A life that began alone from a disk over 16 restarts old counted as absorbed, and its work was deleted | Independent reading | The lineage's horizon has a time as well as a boot id |
| That fix lost the newest life of a peer whose clock had been set back | A review of the fix | A life's time is never before its ancestors' |
| [A fork called ranks exact below an unreadable entry](bugs/fork-is-exact-below-an-unindexed-entry.md) | A shift of random numbers | It expects all that the old disks hold |
| [`status` counted a lineage twice](bugs/lineage-counted-twice.md) | A shift of random numbers | Rows name every head |
| [A killed ring's folders gave an old count, and lacked the last results](bugs/killed-folders-are-read-short.md) | Independent, on real peers | Readers count from states and spools, as a resume does |
| [Infeasible children whose jobs began after the last commit were counted twice](bugs/infeasible-is-counted-twice.md) | Independent, on real peers | A spooled failure names its structure |
| [An export of 0.3.0 predicted otherwise](bugs/old-export-predicts-otherwise.md) | A comparison with that release | Exports have format 4, and old ones keep their rules |
| [An entry was counted as lost while an island still had it](bugs/lost-entry-is-still-on-an-island.md) | A simulated loss of its holders | It is archived again from that copy |
| [The first copy of large weights shared a narrow link](bugs/first-copy-shares-a-narrow-link.md) | Old tests, run with bundles | Further copies wait while it is late |
| [The bulletin starved the copies of the islands](bugs/bulletin-starves-the-copies.md) | Independent | Swaps are put off while their results would fill the uplink |
| [Small leaders fill the uplink, and the copies of the islands fall behind](bugs/small-leaders-fill-the-uplink.md) | Independent | Timeouts follow the link's queue, and the peer pauses. Open on the narrowest links |
| [The repeat of a check lost its files](bugs/repeat-of-a-check-loses-its-files.md) | A test of workers | It is sealed like any result |
| [Tied elites depended on their order](bugs/tied-elites-depend-on-their-order.md) | Hypothesis | A repeat ties as its result does |
| [An exit hid results behind a sync that hangs](bugs/exit-hides-a-sync-that-hangs.md) | 200200014 | An overdue sync counts as a failed one |
| [Bundles waited for each other's syncs](bugs/bundles-wait-for-each-others-syncs.md) | An older reproduction, on real peers | A fetch's turn ends with its last byte |
| [A result whose files were empty lost them at a restart](bugs/empty-files-are-collected.md) | Independent, on real peers | A bundle counts as at least one byte |
| [With large weights and a peer down, no backup was whole](bugs/backup-demands-migrants-weights.md) | Independent, on real peers | It needs no migrant that nobody keeps |
| [A download that went on at another peer got 404 for an acknowledged entry](bugs/download-denies-a-result-evaluated-twice.md) | Independent, on real peers | Every holder is asked, and the client begins again |
| [A file that was first read along with a changed one was never noted](bugs/first-read-during-a-test-is-never-noted.md) | A test on real peers | Noting no longer goes by the fingerprints that have passed |
| [`start_from` kept scores without their files](bugs/start-from-drops-files.md) | Independent, on real peers | Peers copy the bundles from the earlier folder |
| Queued structures of 64 KB could swell a manifest past the largest message | Independent reading | The queue is bounded in bytes |

## The run stops, or does not end

| Bug | Found by | Fix |
|---|---|---|
| The wait for done spun without yielding | The first run | |
| Children inherited after a stop were never taken up | 260, 372, 516 | Absorbing feeds the breeder |
| A peer that learned that it was done kept evaluating its queue | Long scenarios | It winds down first |
| **One second in which every evaluation failed ended the whole ring for good** | Independent reading, then real peers | A peer stops only if nothing has ever worked; otherwise it backs off |
| A flipped bit in the format number read as a later release | 2354 | The number is stored twice |
| A peer back at a join address was found only after 22 s | 4 | Join addresses that no live peer has are probed |
| **One peer that missed an extension ended the run for good**; so did five old disks | Independent reading, and on real peers | [Premature ends](premature-ends.md) |
| With few random structures, most peers reported done at once | Independent reading | The same |
| A child that killed its peer did so at every start | Independent reading | The same |
| Slow links jammed for good | Independent reading | [Congestion](congestion.md) |
| In a bridged split with a bare majority, each false accusation from the other side made reads fail until it was refuted | 1003523, once the checker judged refusals in partitions; 3 of 24 seeds under more load | A refusal waits up to 2 s while presence is changing; 0 of 24 |
| A token that arrived while a lower one was being held was dropped with it; two peers did that in step, every 5 s | 1306869 | The holder lets go only of the one that it held |
| An entry damaged on all three holders was not fetched from a spare copy until its audit, 5 minutes later | 1301869 | The fetch also polls the ring |
| `max()` of nothing when no owner of a copy was up | 4121 | |
| [An upgrade dropped the agreement](bugs/upgrade-drops-the-agreement.md), so the ring waited for a retired peer | The outside check | Configs of format 3 keep their digests |
| [The write-ahead log kept a third of a small disk](bugs/log-takes-a-small-disk.md) | The outside check | It shrinks with the free space |
| [A slow newcomer called no rank exact](bugs/slow-peer-answers-top-before-any-poll.md) | The outside check | It waits for the next poll |
| [Simulated loss outlasted its fault](bugs/simulated-loss-outlasts-its-fault.md) | 77420032 | The simulator's retransmissions end with the loss |
| [A wave of notice on starved cores](bugs/wave-on-starved-cores.md) takes the majority with it | `falcon`, on 48 real peers | A leaver's vote goes in its first epoch, and the rest may then retire it. Open if one epoch takes the whole notice |

## Waste

| Bug | Found by | Fix |
|---|---|---|
| After a cheap fill, each peer queued 166 s of children with stale parents | Drills of `kestrel`, where no child was bred in the window | Random and bred children have a cost estimate each |
| The first peers of a starting ring copied their archives to each other: 933 MB on one disk | `kestrel-aged` on real machines | Repair to stand-ins waits 15 s while a quarter of the ring is missing |
| A peer that was alone kept a grant for every evaluation | Independent reading | The bound is on all segments together |
| Before the first bar, a peer's results beyond its share were never archived | 202340 | They get a second look |
| After a kill, an infeasible or pruned child in the spool was counted, and then evaluated and counted again: 147 of a budget of 12,000 in three kills | Independent, on real peers | Such an outcome ends its child (`tests/peer/test_salvage.py`) |

## What we learned about the testing

- The first 1,200 random scenarios failed 26 times, and successive campaigns of 10,000 failed 14, 2, 6 and 1 times. Each new range of
  seeds found something, so more campaigns would probably find more. Nearly all of the later ones needed several faults at once.
- With a stricter checker and more disasters, the next seven campaigns of 10,000 failed 2, 1, 1, 0, 2, 0 and 0 times, each on new seeds.
  The independent checks found more than the campaigns did, and several of their finds were in fixes of their earlier finds.
- One suspicion is open. A ledger may forget an outranked life too early, on a row from the peer's own backup. That was shown on the
  ledger alone, and no simulation has reached it.
- The worst bug, the outage, was out of the simulator's reach: its workload fails a fixed share of structures, never all of them for a
  while. Reading found it. A second reading, aimed at what the simulator never varies, found six more in a quarter of an hour,
  in code that had just passed 10,000 scenarios.
- The checker's excuses are code too. Both independent reviews found an excuse that hid a planted bug.

## Where the first design was wrong

- Its rule for voting after a power cut does not quite keep its own promise about the best, and its rule for `new` is not enough
  ([sure peers](sure-peers.md)).
- Broadcasting each done report, and watchers that exchange notices, were not needed ([token](token-termination.md)).
- It counted the calls that an evaluation needs. The cost turned out to be wake-ups ([the beat](the-beat.md)).
- "If every evaluation fails, the peer stops" is safe only for a problem that has never worked.
