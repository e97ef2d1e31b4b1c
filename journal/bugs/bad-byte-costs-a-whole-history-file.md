# One bad byte cost a backup a whole file of the history

**Found by** a model that tested the operator's tools.

**How it showed.** One flipped bit cost 10,000 of 30,000 rows.

**Cause.** A file with the wrong hash gave nothing, though each of its blocks has a checksum.

**Fix.** Readers, restores and later backups keep the intact blocks. A copy that has grown but has a gap is mended from the earlier one.

**Test.** `tests/results/test_whole_copies.py`.

**Cost.** The damaged block is still lost. At thousands of evaluations a second, blocks of 2,500 to 6,100 rows were seen.
