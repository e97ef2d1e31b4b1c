# A damaged block in one copy of the history stayed damaged

**Found by** a model that read the code.

**How it showed.** In a simulated calm ring, damage in the middle of one copy stayed, so those rows had one copy.

**Cause.** Holders compared only sizes, and read a file back only when another copy was about to go.

**Fix.** Once a minute, each peer has the other holders of its next file read that back, and fill their gaps from it.

**Test.** `test_damage_within_one_copy_is_mended_though_nothing_moves` in `tests/peer/test_history_repair.py`.

**Cost.** About one read of up to 2 MB a minute for each peer. A round of 200 files takes over three hours.
