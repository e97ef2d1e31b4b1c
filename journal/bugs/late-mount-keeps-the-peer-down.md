# A project folder that is mounted late keeps the peer down for good

**Found by** a model that read the code for faults.

**How it showed** The problem's folder came 6 s after the launcher had started. Nothing was evaluated in the next 80 s, and the launcher lived on, so systemd did not restart it.

**Cause** Where the problem's folder is missing, the run file's own folder stands in. `launch` wrote that guess into its copy of the run file, which every start of a peer reads.

**Fix** The copy keeps the folder as it was written, and lists the originals' folders in `copied_from`. Whoever reads it chooses anew.

**Test** `test_a_launcher_that_lacks_the_project_hides_it_from_nobody` in `tests/launch/test_passing_faults.py`.

**Cost** Run files have one more key.

**Tried and failed** Rejected: passing the stand-in to the peers as an option. `export --dir` and others read the copy too, and would no longer find a project that was copied beside the run file.
