# A worse result took an entry's row for good while its weights were away

**Found by** a model that fixed the handling of unreadable bundles, by reading. It was reproduced in the simulator.

**How it showed.** The weights of an archived entry were away on all its holders, as after a start without `bundles/`. A worse result of the structure arrived. When the files came back, nothing named them, and they were deleted.

**Cause.** A row whose weights count as lost goes to any result, or the structure could never be archived again. The record in that row was dropped.

**Fix.** It is set aside in the same commit, and still names its bundle. Once that verifies, the result takes its row back, and repair takes it to the other holders.

Refusing the worse result was rejected: if the weights are really gone, no submit of that structure could succeed.

**Test.** `test_a_result_whose_weights_were_away_takes_its_row_back_from_a_worse_one`, in `tests/peer/test_one_result_stays.py`.

**Cost.** A small record, under a new key in the database, stays for as long as its weights are missing.
