# `predict` says nothing when an input is mostly "ERR"

**Found by** a model that tested the clients.

**How it showed** An input was "ERR" or "#####" in most rows, and the predictions came with no remark.

**Cause** A cell without digits was taken for a missing value, however many there were.

**Fix** If such cells are over a hundredth of the rows, the column gets a caveat with their number, which `predict` and `data check` show if the column is used.

**Test** `tests/pitch/test_colons_and_words.py`.

**Cost** None. The numbers are the same.
