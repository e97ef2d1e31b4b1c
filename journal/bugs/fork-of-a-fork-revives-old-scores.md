# A fork of a fork brings back the first run's scores

**Found by** a model that tested the operator's tools.

**How it showed** A run was forked under another option, and that fork was forked again with nothing changed. `best` said 99.998 where the function gives -0.002, in 4 of 4 runs of ec17ae2.

**Cause** A rescored result's reference kept the old record among the peer's blobs. The importer indexed blobs by id alone, and could take the old record for an island member. Format 3 keeps no references, so the script no longer showed it. But a folder of format 2 still has them.

**Fix** A result is read only from the archive, or by the exact ref that an island, an outbox or a lineage names. Other blobs serve only as parents and probes.

One more way for an old score to get in unchecked: a noisy problem has no probes, and three probes can miss a change of the data. `fork` now compares the two run files' hashes of code and data, and scores everything again if they differ.

**Test** `test_a_blob_that_is_on_no_island_never_stands_in_for_a_member` in `tests/peer/test_imports.py`, and `test_changed_data_has_a_noisy_problem_scored_again` in `tests/ring/test_old_folders.py`.

**Cost** A change of a data file that does not affect the fitness now has everything scored again. Data that is no file still needs `--rescore`.
