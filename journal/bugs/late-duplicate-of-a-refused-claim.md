# A late duplicate of a refused claim was granted

**Found by** a model that read the code.

**How it showed.** In a test of one replica, a claim was refused, its rival's grant lapsed, and the same claim was then granted. Its breeder would have dropped the child, so the structure would have counted as evaluated for ever.

**Cause.** A replica remembered its grants, but not its refusals.

**Fix.** It remembers its latest 20,000 refusals, and repeats them.

**Test.** `test_a_late_duplicate_of_a_refused_claim_is_not_granted` in `tests/peer/test_known_ids.py`.

**Cost.** A few MB of memory at most. Refusals are not shared, so a delayed claim that another replica has refused meanwhile can still be granted.
