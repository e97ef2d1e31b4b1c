# A run began though no repeat of its reference had a result

**Found by** a review of the fix for unseeded problems.

**How it showed.** The run had no reference, and said nothing.

**Cause.** Failed or late repeats were passed over. An earlier refusal was undone, since repeats lacked `EVORING_PEER` and so failed for sound problems.

**Fix.** They now have it, as a peer's checks do, and the run is refused.

**Test.** `tests/results/test_reference_repeats.py`.

**Cost.** A repeat that hangs takes the problem's whole timeout.
