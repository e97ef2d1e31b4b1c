# Words in other columns cost rows

**Found by** a model that tested the pitch problem.

**How it showed.** One cell "Pitch" in a column of events lost 701 of 1,000 rows. A first flight of under 100 lines vanished below a wider header, as did ragged rows under differing headers. An inch mark refused the log, and an event in the last row but one lost the last.

**Cause.** Any line with the target's name was a header, and the widest was the first. Any quote began a quotation.

**Fix.** A line that holds values is no header, and the first that has rows below it wins. Ragged rows under differing headers, and quotes that take in rows, are refused. A quote within a cell is text. Sparse columns do not show a row to be cut off.

**Test.** `test_other_columns_cost_no_row` in `tests/pitch/test_guesses.py`, and the tests of a short first flight, ragged rows and quotes there.

**Cost.** None.
