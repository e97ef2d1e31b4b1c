# A founder had no copy of its islands for its first six seconds

**Found by** the outside check, in the scenario `mixed-3`.

**How it showed.** A peer was wiped 5.9 s after the start, and said `lost` with every other peer up.

**Cause.** From the logs' times and from reading: it had booted a tenth of a second before its holders, which dropped its first offer. That call had one try of over 5 s, and no other is made meanwhile.

**Fix.** The same time is divided into four tries. A holder that is already fetching ignores the repeats.

**Test.** `tests/peer/test_first_copies.py`.

**Cost.** The manifest is sent up to three more times while a large state is copied.
