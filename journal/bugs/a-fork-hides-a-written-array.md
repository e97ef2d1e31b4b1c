# A lingering fork hid a write into a large array of the space

**Found by** a model that reviewed the code, as a known issue.

**How it showed.** Later evaluations got the changed array.

**Cause.** A written page shows as such only while no other process shares it.

**Fix.** A worker that has forked no longer asks the kernel.

**Test.** `tests/optimize/test_forked_state.py`.

**Cost.** If the space has a large array and the function forks, each evaluation gets a new worker.
