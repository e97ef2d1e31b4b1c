# A choice of 101 options was missing from the report

**Found by** a model that tested the public interfaces as a user.

**How it showed.** The other parameter got 100%, and nothing said why.

**Cause.** Text with over 100 values counted as a name.

**Fix.** It is a choice if its values recur. Otherwise the card says that it is left out.

**Test.** `tests/web/test_explore.py`, the last.

**Cost.** None.
