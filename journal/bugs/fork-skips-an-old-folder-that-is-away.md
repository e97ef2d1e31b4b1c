# A fork whose old folder is away for a moment imports nothing, and finishes

**Found by** a model that tested the operator's tools.

**How it showed** The old folder was away for 3 s around `start`. The fork finished without all of about 880 entries, and said nothing (4 of 4 runs).

**Cause** A missing folder passed for one that had been imported and deleted. The importer ended for good, and a launcher dropped `--from` for its whole life.

**Fix** The run state records which folders have been read, and no peer is done while one is owed or none has been seen. Peers look again after 1 s, and then ever less often, up to 30 s. `status` says what is missing. See [What a fork owes](../what-a-fork-owes.md).

**Test** `test_folders_that_are_away_at_the_start_are_waited_for` in `tests/peer/test_imports.py`.

**Cost** A fork to which nobody gives `--from` no longer finishes by itself.
