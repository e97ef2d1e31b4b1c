# In a log of decimal commas, a column with points was multiplied by 1,000 in some rows

**Found by** a model that tested the clients.

**How it showed.** One cell said ERR, so pandas took its column for text, and left its points when it saved the log with commas. 0.512 stayed 0.512, and 1.512 became 1512. About 600 of 888 predictions changed, with no warning.

**Cause.** One decimal mark was chosen for the whole file.

**Fix.** A mark is a column's decimal mark if over 1% of its cells can be read in no other way. Only a column that does not tell follows the file.

**Test.** `tests/pitch/test_decimal_marks.py`.

**Cost.** One more pass over a log that is not in plain notation.

**What is left.** If every cell of such a column has three decimals and none is between -1 and 1, it is the very text that a spreadsheet writes for thousands, and is [refused](ambiguous-cells-are-guessed.md).
