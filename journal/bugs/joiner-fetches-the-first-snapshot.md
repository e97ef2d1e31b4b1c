# After a rescoring, a joiner fetched the run's first snapshot

**Found by** a model that tested the clients.

**How it showed.** A file had been taken out by an update. After a later rescoring, a machine with the first invitation was sent it. If the file was ignored instead, that machine could never join.

**Cause.** `join` completed the invitation's run before it followed the rescoring. A peer refused a dropped file only if its own run had had an update.

**Fix.** A machine first follows the signed successors to the last, and fetches only that run's latest snapshot. A peer sends no name that its latest snapshot lacks.

**Tests.** `test_the_first_invitation_gets_only_the_latest_snapshot_after_a_rescoring` in `tests/ring/test_rescoring_in_place.py`, and one in `tests/host/test_outgoing.py`.

**Cost.** Up to three small requests at a first join.
