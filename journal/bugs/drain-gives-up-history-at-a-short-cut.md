# A leaver gave its history up at a short cut, and said that it had handed everything over

**Found by** a model that tested the clients. That model and one that tested the operator's tools also found that `drain --until-left` answered too early.

**How it showed.** A drained peer's link was down for 12 s just after it had left. It exited 0, and the ring had 1,160 of its 1,526 rows. A SIGTERM or a short notice cost rows in the same way.

**Cause.** The history went after the config had dropped the peer. Nothing waited for that, and a file counted as placed when no peer was believed to be up. That would also explain a peer that exited under CPU load with 100 of 3,605 rows handed over, which was not reproduced.

**Fix.** The history is now a part of the hand-over, like entries and islands: a peer wishes to go only when two peers that stay have confirmed each file. With notice, one will do after a third of the time. If that fails too, the peer stays a member, exits 3 and says why. Reading the code showed four more holes, which are closed:

- Rows that a full disk had refused were only in memory, and no hand-over saw them.
- A leaver still took files, and their senders counted it as a copy.
- Confirmations were remembered for ever, though a holder drops its copy when it loses its place.
- One damaged file made every holder count as failed for the round, so the files after it starved.

Only a file that the peer's own disk has not yielded for 20 s is left behind, since a bad disk is a usual reason for a drain. The peer then names it, and exits 1.

**Test.** `tests/peer/test_leaving_history.py`, `tests/host/test_history_backlog.py`.

**Cost.** A leaver is a member for as long as its history takes. A wave of short notices with much history can leave members behind that used to leave and lose rows.

**Tried and failed.** Leaving on time whatever became of the history was rejected: exit 0 would again say too much.
