# An entry was counted as lost while an island still had it

**How it showed.** All three holders of an archived entry lost their disks. Another peer kept it as the best of a lineage and served it, but it was not listed, and `lost_entries` counted it.

**Cause.** Only missing *leaders* were sought on the islands, and not among the bests of lineages.

**Fix.** Every peer already gets each verdict on which keys are lost. It now compares its islands' members and its lineages' bests with each new verdict, and puts what it finds into its outbox, as it does a client's submit. The next check takes the loss back. It costs no message while nothing is lost.
To count such a record as held was rejected: the count would be right, but the entry would have one copy, which the search may displace.

**A worse result.** The catalogue had keys and no scores. If a structure was evaluated twice with different results, and was no leader, the worse result could take the lost one's place.
Taking back only what the index vouches for was tried in 463184c7. The count was then right, but an intact copy of an entry that is no leader was no longer saved (`test_so_is_one_that_is_no_leader`). That trades a rare miscount for a loss, so it was undone. The catalogue [now has scores](../catalogue.md#scores).

**Tests.** `test_an_entry_that_a_peer_still_serves_is_archived_again` in `tests/peer/test_lost_entries.py`. The entry of `test_one_lost_entry_is_counted_though_later_ones_outnumber_it` was on an island and so came back. That test now keeps it off the islands, and asserts what it did before.
