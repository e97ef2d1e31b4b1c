# An applicant gave way to a twin whose disk was full

**Found by** the simulator, in seed 42000125 with changing members. Seed 9507332 on `07d67a9` showed the same at a join, and was not replayed.

**How it showed.** Two processes with one id waited for the start, and one had a full disk. The ring was founded with that one, and the other exited. No work was lost, but the member could save nothing.

**Cause.** A process that is not the one that was admitted asks whether its id is alive elsewhere, and exits if it is. Only the other way in which twins meet, when both already run, asked whether the rival can store anything.

**Fix.** A process whose disk has never taken a write is no incumbent to one whose disk has. Both then run, and the rule for running twins ends the one that cannot store.

**Test.** `tests/peer/test_twins.py`.

**Tried and failed.** Asking whether the incumbent can store *now* was rejected on paper. A mistyped `--id` would then oust a peer whose disk is full for a moment.
