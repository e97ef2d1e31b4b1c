# The config and every status named each peer that was ever retired

**Found by** a model that read the code for [what grows without a bound](../memory-over-weeks.md).

**How it showed.** Not on a real ring. If 3% of 600 machines vanish every minute, a standing order retires 544,000 in three weeks. Their ids are 2.6 MB in the config, which every epoch sends to every peer and saves, and 3.7 MB in every status.

**Cause.** [An earlier fix](drain-says-left-for-peers-that-were-retired.md) took the limit off that list, so that no retired peer passes for one that has left.

**Fix.** The config lists the latest 4,096 to 5,119, and has a bit for each earlier id. With 544,000 that is 89 KB, and 29 KB in a status, which has only the list. `drain` finds the listed ones in the status as before. For an earlier one the ring drains the others that were named, and then fails with 409.

**Test.** `tests/peer/test_many_former_members.py`.

**Cost.** One more field in the config, unset until 5,120 are retired. From then on the metric of retired peers counts only the listed ones.

**Tried and failed.** Rejected: keeping only the highest id that was dropped from the list. Ids do not leave in order, so a founder that is drained late would be taken for retired.
