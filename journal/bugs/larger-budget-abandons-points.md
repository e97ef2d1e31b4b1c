# A larger budget abandoned the search that had the points

**Found by** a model that tested the Python library and joining.

**How it showed.** 39 of 40 results were gone from the answer.

**Cause.** The first of NAME, NAME-2 and so on that could go on was taken.

**Fix.** The folders that exist are tried first, beginning with those that have been given most of the call's points. That also finds NAME-2 once NAME is deleted.

**Test.** `tests/optimize/test_arguments.py`.

**Cost.** None.
