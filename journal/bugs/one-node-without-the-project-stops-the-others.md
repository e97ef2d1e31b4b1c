# One node without the project stops restarts on every node

**Found by** a model that read the code for faults.

**How it showed** A fourth launcher in a shared folder lacked the project's mount, and gave up. None of the three healthy machines' peers came back from a crash in 75 s.

**Cause** That of [the late mount](late-mount-keeps-the-peer-down.md), in a copy of the run file that all machines read.

**Fix** The same: no launcher writes what depends on its own machine's mounts.

**Test** `test_a_launcher_that_lacks_the_project_hides_it_from_nobody` in `tests/launch/test_passing_faults.py`.

**Cost** None.
