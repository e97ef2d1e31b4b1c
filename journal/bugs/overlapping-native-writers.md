# Two native writers that overlapped looked like one

**Found by** repeats of `test_native_code_that_shares_a_scratch_file_takes_turns` on a loaded machine.

**How it showed.** In one of five repeats, the 30 scores were not those of plain calls.

**Cause.** From reading: a clash needed a write after a close. A second writer that opens the file before the first has closed it shows none, since the kernel merges like events that follow each other.

**Fix.** A write after a second opening counts too. And a file that is written and then read during the first call, which runs alone, starts the turns before any clash.

**Test.** The two on clashes in `tests/host/test_who_used_a_file.py`.

**Cost.** Twenty evaluations in turn, if an unrelated process does that during the first call.

**What remains.** If the first call does not use the file or cannot run alone, two writers whose every event is merged still look like one.
