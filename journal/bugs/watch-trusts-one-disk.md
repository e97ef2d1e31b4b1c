# `status --watch --dir` called a continued run finished

**Found by** a model that was fixing [a similar bug](disks-of-one-stopped-machine-pass-for-the-run.md), by reading.

**How it showed.** One machine of three was stopped after the finish, and the others were continued. A watch of its folder printed "Finished" and exited 0.

**Cause.** Any disk's finish was taken for the present.

**Fix.** A finish on disk counts if those are most voters' disks, or if the watch has seen the run going on and the finish is not older than that. Otherwise the watch fails, and names `--at`.

**Test.** `tests/ring/test_watch_of_one_disk.py`.

**Cost.** With local disks, a watch that is begun after the peers have exited now fails, since it cannot tell.
