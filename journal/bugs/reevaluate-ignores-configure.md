# `reevaluate` ignored `configure`, and named a poor winner

**Found by** a model that tested the operator's tools.

**How it showed.** After `configure problem.timeout_s=60`, it timed the good leaders out at the file's 1 s, and exited 0. After `archive.size=50`, only the file's 3 took part.

**Cause.** It took both from the run file. So did `export`, and the `top` of `minimize` and `load`.

**Fix.** What is collected from a ring or its disks comes with the changed settings, and all of these apply them.

**Test.** `test_reevaluate_and_export_follow_configure` in `tests/ring/test_tools_after_changes.py`.

**Cost.** One more request for each export.
