# Two live runs replaced each other's files in one working copy

**Found by** a model that went through the known faults.

**How it showed.** On a machine without the project, starting a second run changed a file under the first.

**Cause.** A copy of evoring's was replaced whenever it differed, whoever was using it.

**Fix.** Each run locks a byte of the copy's record. A run that would replace another's file is refused while any other holds a lock.

**Test.** `test_a_live_run_keeps_its_files_in_a_copy_that_another_run_would_use` in `tests/host/test_changed_project.py`.

**Cost.** The second run needs a folder of its own, or must wait.
