# A log of an earlier run kept a slow, noisy run from starting

**Found by** a model that tested the fixes to the check of fitness.

**How it showed.** The problem appended to `train.log` at each epoch. Every founder exited with "its code or data has changed".

**Cause.** `init` hashed the log, and then its own unfinished evaluation appended to it.

**Fix.** A file that changes during that evaluation is an output, and another worker takes the hash without it.

**Test.** `tests/ring/test_noisy_outputs.py`: `test_a_log_that_grows_during_a_slow_init_is_an_output`.

**Cost.** `init` then loads the problem once more. An old log that is first written after `init`'s 10 s is still data until an evaluation has ended, so a machine that is checked in between is refused.

That is the safe side of [a choice that cannot be avoided](rebuilt-simulator-goes-unnoticed.md#what-is-left). Until an evaluation has ended, a log that has grown looks like data to which rows were added. Letting that machine in would mix scores for good, while the refusal names the file and is ended by `outputs`.
