# With notice, nobody could leave while one of three members that stay was down

**Found by** a model that tested founding, recovery and upgrades.

**How it showed.** Of 7 peers one had crashed, and four got notice. All four exited with status 3, and the ring then needed `recover`.

**Cause.** A hand-over asked for as many copies as members stay, up to three, and counted those that were down. The outbox could not be emptied either.

**Fix.** After a third of its notice, a peer that reaches a majority counts only those that stay and are up. If they are too few to deliver its outbox, that goes with its islands. A drain has no deadline, and still waits.

**Tried and failed.** In 4588b2df, a drain too counted only the members that are up. It then ended with two copies, though its machine had no need to go, so that was undone. The wait is in `tests/known_issues/test_absent_heirs.py`.

**Test.** `test_a_wave_leaves_though_fewer_than_three_that_stay_are_up` in `tests/peer/test_notice_beside_a_crash.py`.

**Cost.** Entries have fewer than three copies until the absent member returns or a machine joins. The peers went in any case.

**Later.** [A change of design](../leaving-with-two-copies.md) took up what this page leaves open, and its tests have left `tests/known_issues`.
