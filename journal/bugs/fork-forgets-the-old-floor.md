# A fork called ranks exact that its old run had dropped

**Found by** reading the code after the same fault had been mended in restores. A real fork of a run with 10 leaders into one with 500 kept every score, and called all 500 ranks exact. Its history listed better results than those at the bottom.

**Cause.** Only a restore took over the old floor and the old gap, below which results are known to be missing.

**Fix.** A fork takes both from every part whose scores it keeps. It does not if it scores all again, as the old ranks then mean nothing. Nor does it with `--drop-peer` or `--drop-code`: a bad machine's scores may have set the floor, and no true result would ever be exact. Those forks rank only what they have imported or found.

**Test.** `test_nor_in_a_fork_that_keeps_the_old_ranking` in `tests/ring/test_restore.py`.
