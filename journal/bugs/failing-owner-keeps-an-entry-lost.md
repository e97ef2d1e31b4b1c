# Entries that were back still counted as lost while their owner's disk failed

**Found by** a model that tested the fixes to drains.

**How it showed.** The volumes of all three holders were away for two minutes, and one came back. Every entry gave its weights again, but `lost_entries` stayed at 10.

**Cause.** A segment was checked again only if its owner doubted it. An owner that can store nothing still lacks just the entries that are known to be lost, so it never did.

**Fix.** A segment with losses is also checked while its owner's disk fails, as it was while its owner is down.

**Test.** `test_entries_that_are_back_are_not_counted_as_lost_while_their_owners_disks_fail` in `tests/peer/test_absent_storage.py`.

**Cost.** One poll every 4 s, while both last.
