# A problem's own cache locked machines out of a noisy run

**Found by** a model that tested the fixes to the check of fitness.

**How it showed.** A gzip file was written once and then read. It was rebuilt after `init`, and a newcomer and a requeued member were refused.

**Cause.** A file was an output only if it was read before it was written.

**Fix.** It is one too if the worker reads what it wrote in an earlier evaluation, or writes a file that the run has as an input.

**Test.** `tests/ring/test_noisy_outputs.py`: `test_a_cache_that_is_written_once_and_then_read_is_an_output`.

**Cost.** Data that an evaluation downloads is a cache too, and is not compared.
