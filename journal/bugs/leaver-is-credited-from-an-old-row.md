# A leaver was credited from an old row

**Found by** `test_leavers_are_credited_in_full_and_nobody_is_counted_twice_as_groups_split_and_merge`, when other changes shifted its timing. The ring counted 727 of 728 evaluations.

**Cause.** A change leaves out a leaver whose counts have not been fetched. But any row at the coordinator passed for fetched. While the groups merged, it had one from a census, and the leaver had sent its last row only to its own group.

**Fix.** In a ring of several groups, only a fetch counts.
