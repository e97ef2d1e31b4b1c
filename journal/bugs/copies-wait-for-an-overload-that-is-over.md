# Results waited for their copies for seconds after an overload had ended

**Found by** the simulator, in seeds 42512890 and 42524312.

**How it showed.** About 500 evaluators on one core kept it full for a run's first 7 to 8 s. Over 3 s after that, `top` still called only 21 or 32 ranks of 100 exact.

**Cause.** Some calls for copies got no answer during the overload. The time until a write asks another holder was fixed when the write began, at four times a slack of 2 to 4 s. So writes that began at 1.5 s ended at 11 s, by their timeouts.

**Fix.** A hedge reads the slack again while it waits, as timeouts and polls already did. That holds for calls to hubs too.

**Test.** `tests/peer/test_slow_minority.py`. With only this fix, 42524312 passes on the commit where it failed. In 42512890 the last late copy then comes 2 s after the overload, not 4 s, but a `top` is still answered from a
poll made just before that, with 43 exact ranks. That seed [stays open](../open-failures.md).

**Tried and failed.** The checker could have been told that a ring with a full core is not calm. That was rejected, since it would also excuse a ring that fills the core by its own fault.
