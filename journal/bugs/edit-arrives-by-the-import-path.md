# An edit reaches a run through `PYTHONPATH`

**Found by** a model that tested the snapshot.

**How it showed** With the project's `src/` on `PYTHONPATH`, an edit and a resume mixed two functions, while the run said that it kept its snapshot.

**Cause** The import path named the real project, and not the copy.

**Fix** Entries of `sys.path` and `PYTHONPATH` that the snapshot holds are redirected to the private folder before the load.

**Test** `tests/host/test_working_folder.py::test_an_edit_does_not_arrive_by_the_import_path`
