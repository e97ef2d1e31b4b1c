# One hung disk kept its healthy neighbours from leaving, and could not be drained itself

**Found by** a model that checked a record of clients' requests. The second part showed when the test was written.

**How it showed.** With one disk of seven hung, a drained neighbour was still there after 65 s, and one with notice exited as a member. Beside a full disk it left in 6 s. A drain hung in the same way beside a peer whose TCP port was refused.

**Cause.** The write that hung kept its owner's copy marked as changing. The holder answered "not yet" for that before it looked at its disk, and only "cannot" brings a stand-in. So three peers had two current copies for as long as the hang lasted.
The holder's own hand-over waited for the same write.

**Fix.** A failing disk answers "cannot" first. A hand-over does not wait for writes on a failing disk. So that none is confirmed behind its back, a write that ends after its peer began to leave is refused. A leaver also takes a stand-in for a holder that is up and does not answer.

**Test.** `tests/peer/test_dead_disks.py`, the last three tests.

**Cost.** None seen.
