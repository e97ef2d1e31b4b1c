# Torn weights passed for whole if their volume was mounted late

**Found by** a model, as a lead. Another reproduced it on real files, with a flipped bit for the power cut and a link's target for the mount.

**How it showed.** A peer opens `bundles/` while its volume is away. The volume comes back before the peer reads its spool, with a draft that a power cut has torn. That draft was synced and named as whole.

**Cause.** Only the drafts that the first listing showed were checked. Any other was taken for the work of this process.

**Fix.** If the folder was away or bare at the start, the process checks every draft.

**Test.** `test_a_torn_draft_is_refused_though_its_volume_is_mounted_late` in `tests/host/test_unreadable_bundles.py`.

**Cost.** Such a process hashes its own large weights once more, until its next restart.
