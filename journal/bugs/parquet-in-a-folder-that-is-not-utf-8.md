# Parquet could not be written in a folder whose name is not UTF-8

**Found by** a model that tested the operator's tools.

**How it showed.** `history --out h.parquet` failed under a Latin-1 locale, in a folder with an accent in its name.

**Cause.** Polars encodes every path as UTF-8.

**Fix.** It is given ASCII names below a descriptor of the folder.

**Test.** `tests/results/test_plain_errors.py`.

**Cost.** None.
