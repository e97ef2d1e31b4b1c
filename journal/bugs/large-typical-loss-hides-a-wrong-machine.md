# A large typical loss let other code pass the check

**Found by** a model that tested `minimize`, training jobs and the check of fitness.

**How it showed.** The loss was Rosenbrock's function plus 10. A newcomer whose code lacked the 10 was verified, and the best fell to 2.3 for good.

**Cause.** Two scores agreed if they differed by less than the tolerance's share of the *reference*, which was 508,705. That allowance is for a loss that has converged to 0 and still has a larger one's rounding. With a penalty of 1e9 as the reference, anything within 100,000 agreed.

**Fix.** The allowance is the tolerance's share of at most 1. A machine with the run's hash, which used to repeat only the reference, also repeats a best result if the reference came out further off than that. There it is allowed a millionth of the reference, which is 8 steps of a float32.

**Test.** `tests/peer/test_check_blind_spots.py`, which also has such rounding pass.

**Cost.** After an edit, and on another kind of processor, a loss near 0 that is the difference of float32 numbers over 1,000 may be refused. The refusal names `tolerance`. A difference that neither a file nor the reference shows still passes.

**Tried and failed.** Considered and rejected: a millionth of the reference for everybody, as a penalty of 1e9 then still hides 1,000; and the lowest set bit of a score as its rounding, as whole numbers then agree with their neighbours.
