# reevaluate ranked a run's leaders by edited code

**Found by** a model that tested `minimize`, training jobs and the check of fitness.

**How it showed.** The fitness was edited after the run, and the winner was the run's worst.

**Cause.** It compared only the declared `identity`.

**Fix.** It compares the hash, as a peer does. If that differs it evaluates one leader, which shows [most of the problem's outputs](reevaluate-refuses-a-run-for-its-own-output.md) and, without noise, whether the edit matters. Then it refuses.

**Test.** `tests/ring/test_noisy_inputs.py`: `test_reevaluate_refuses_other_code`.

**Cost.** It reads the data once. After a harmless edit to a noisy problem, the run file needs the hash that the refusal names.
