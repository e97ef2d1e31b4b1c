# A backup exited 0 without entries that the ring had lost

**Found by** two models, which tested the operator's tools and the core.

**How it showed.** A stopped ring's backup lacked 2 lost entries, or 22 of 140 with one old folder. A live one just after a wiped disk lacked 13 of 60.

**Cause.** Only a live backup looked at the ring's count of lost entries, and that count comes about 12 s late.

**Fix.** Every backup is compared with the catalogue of acknowledged keys, and with the ring's verdict on them. The seal keeps the keys that are missing.

**Test.** `tests/results/test_whole_copies.py` and `tests/ring/test_backups.py`.

**Cost.** Up to 16 peers send 9 bytes for each acknowledged entry.
