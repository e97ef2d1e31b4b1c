# A call to a newcomer went nowhere, try after try

**Found by** seed 77100133 with `--elastic`: a peer that had joined at 110 s was still no voter at 129 s.

**Cause.** Another newcomer offered it a segment 11 ms after being let in. The receiver had that member from the config, but not yet its address. A call kept the address that it began with, so it sent nothing for 10 s. The segment then counted as behind for 15 s more, and a peer asks for its vote only when none is.

**Fix.** A call that has no address looks for it again at each try. On that code, with only this added, the peer asks for its vote at 116 s.

**Test.** `test_a_call_to_a_newcomer_reaches_it_once_its_address_is_known` in `tests/peer/test_refused_calls.py`.
