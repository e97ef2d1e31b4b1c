# A problem that builds its program as it loads was refused

**Found by** a model that compared runs with plain Python.

**How it showed.** The module ran `gcc -o sim sim.c`, and had been tried by hand, so `sim` was in the snapshot. The run exited with status 2, for reading an edited `sim`.

**Cause.** evoring opened every executable that a command names, to see whether it is a shell script. The watch took that for the problem's read of a file that it then changed.

**Fix.** If the snapshot's copy is a compiled program, the real file is not opened.

**Test.** `test_a_load_may_build_anew_a_program_that_the_snapshot_has` in `tests/host/test_ordinary_work.py`.

**Cost.** None.
