# A restored `minimize` lacked its points and its record of the function

**Found by** a model that tested the operator's tools.

**How it showed.** It ignored new `points` and `start_from`, and refused the same call with its old ones. A backup by a client file had no record of the files that the function reads.

**Cause.** Peers of a restored run never read the given structures. A backup had only `function.json`, only with the call's `--dir`, and replaced it before its commit.

**Fix.** The seal names all the files that the call keeps beside its ring. Peers in that folder serve the small ones. A restore marks the structures that were taken, and peers take the rest beside the import.

**Test.** `tests/optimize/test_restored_search.py`.

**Cost.** A backup by a client file lacks the given structures, which may take 64 MB, so they count as new.
