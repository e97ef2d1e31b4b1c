# A noisy function's evaluations got each other's scores

**Found by** an earlier review, as a known issue.

**How it showed.** Under `minimize`, one evaluation read another's scratch file.

**Cause.** Only a repeated score showed a clash.

**Fix.** Files are claimed before they are written. An evaluation that has shared one is made again, in turn. inotify shows [those of programs](../stamps-of-files.md) in the working folder. Other machines are still unseen.

**Test.** `tests/optimize/test_noisy_scratch_file.py`.

**Cost.** Such a function uses one core, even under a lock of its own, unless the file is in `outputs`.
