# A fork's peers cannot restart once the old path is emptied or reused

**Found by** a model that tested the operator's tools.

**How it showed** After the import the old peers' folders were deleted and their parent stayed. Every start was refused, with advice that could not be followed (4 of 4 runs).

**Cause** The launcher passed `--from` whenever the path existed, and each start checked it as if the import were still to come.

**Fix** `--from` is checked once: by the launcher when it is new, or by `peer` on an empty folder. A launcher's peers read the remembered path themselves. After the import no start touches it, and during the import a folder of another run counts as missing.

**Test** `test_a_fork_goes_on_once_the_old_path_is_emptied_and_another_run_has_it` in `tests/ring/test_old_folders.py`.

**Cost** None.
