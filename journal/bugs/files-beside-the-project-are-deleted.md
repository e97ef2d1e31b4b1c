# New files beside the project are deleted

**Found by** a model that tested the snapshot.

**How it showed** An evaluation made `../models` and saved there. None of 60 models existed after the run.

**Cause** Only neighbours that existed were linked, so the folder was made in the temporary tree. Only the copies of the project were searched for files to keep.

**Fix** The whole tree is searched. Such files move to `written/`, and `try` and `run` name them with the line that declares them as outputs.

**Test** `tests/host/test_working_folder.py::test_new_files_beside_the_project_are_kept`
