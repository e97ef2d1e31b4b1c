# A structure that raised ENOSPC was made again for ever

**Found by** a model that tested the fixes for disks and restores.

**How it showed.** A function wrote to a full volume for a third of its space. `minimize` tried 3 points about 540 times each in 150 s, and never returned. In a ring, such structures held the last evaluations of the budget.

**Cause.** The [fix for full disks](full-disk-fails-a-problem-that-prints.md) blamed the machine until another structure had succeeded on that evaluator. But a child that is put back goes first, and at the end of a budget no other follows.

**Fix.** A disk error fails the structure at its third try on an evaluator. Only if the evaluator cannot write 1 MB itself, beside the checkpoints or the temporary files, is it tried further, and then for 5 minutes. Other structures' successes no longer count, so a full disk does not fail just those that write.

**Test.** `test_a_disk_error_fails_a_structure_at_its_third_try_if_the_machine_is_sound` and the test after it, in `tests/host/test_stalled_disk.py`, and `test_tries_without_an_outcome_count_once_when_their_structure_fails` in `tests/peer/test_full_disks.py`.

**Cost.** A machine whose disk stays full fails the few structures that it has under way every 5 minutes. If only some other volume is full, it fails each after three tries. Like all failed structures, they are tried again before the space counts as run out.

**Tried and failed.** With the bound alone, `minimize` still had not returned after 150 s: every try counted toward 50 failures in a row, after which a peer rests for up to 30 s between jobs. The tries of a structure that fails in the end now count once.

**Since replaced.** A structure that a disk fails is now [set aside and tried later](../failing-fast.md#what-the-peer-does). The tests of disks that are named here gave way to `tests/host/test_outages.py` and `tests/peer/test_vain_tries.py`.
