# One judge of whether a copy is whole

**The problem.** Five things said whether a copy of a run was complete: `gathered.ok`, the name of a seal's file, its list of lacks, a reader's notes, and the seal's flags. Each command combined some of them, and over a dozen bugs were commands that claimed more than their source had.

**The decision.** The seal holds every fact that a verdict needs: the missing acknowledged keys, the unread history, the finish that it is of, and the ring's room for leaders. `lacks_of` gives a backup's exit status from it. `exact_to`, `lacks_elites` and `board_for` give what a reader or a restored ring may claim. A copy keeps those facts, so it cannot become more complete.

**Options that were not taken.** None of these was built.

- *Write `gathered.ok` only after the peers have stopped.* Every path that starts or continues a ring would still have to remove it, and a killed launcher would lose a good result. The disks already count each `continue`, so readers compare that. The file now goes only when the ring is known to have gone on elsewhere.
- *Carry the ring's count of lost entries into stopped backups.* The count is about 12 s late. The catalogue's keys are not, and they also expose a stale folder.
- *A new format number.* All new fields have defaults, so backups of 0.4.0 open as before. Where a default cannot be known, it is the doubtful one.

**A wrong guess.** Live backups at first used only the ring's verdict, to spare the network. A tester's backup just after a wiped disk passed for whole, so up to 16 peers now send their keys once.
