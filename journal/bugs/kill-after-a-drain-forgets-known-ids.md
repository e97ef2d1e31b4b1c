# A kill soon after a drain forgot what the leaver had evaluated

**Found by** a model that tested the operator's tools.

**How it showed.** The ring was killed 8 s after a drain, and then evaluated 17 of the leaver's 23 structures again.

**Cause.** Owners save the known ids every 30 s. The maker's disk covers that gap, and had left.

**Fix.** Owners also save when a member is removed.

**Test.** `tests/peer/test_agreed_rules.py`.

**Cost.** One more write at each departure.
