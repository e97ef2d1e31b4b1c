# Joined spreadsheet files lost their later flights

**Found by** a model that tested the pitch problem.

**How it showed.** Of two "CSV UTF-8" files in one, 600 of 1,200 rows were left out. A target with `#DIV/0!` or `-1.#IND` in over 1% of its cells was refused.

**Cause.** Only the first byte order mark was removed, so the second `Time` was another column. Those words hold digits, and so counted as misspelt numbers.

**Fix.** Every mark is removed, and those words are missing values.

**Test.** `test_files_of_a_spreadsheet_may_be_joined` in `tests/pitch/test_guesses.py`.

**Cost.** None.
