# One long integer broke every dashboard

**Found by** a model that tested the clients.

**How it showed.** After a submit with a mask of 1,100 bits, 3 of 3 dashboards said "no contact".

**Cause.** `optionOf` called `String` on the raw JSON of a number that no double holds, which throws.

**Fix.** Such a number is an option, named by its digits.

**Test.** `test_an_integer_that_no_double_holds_is_shown` in `tests/web/test_explore.py`.

**Cost.** None.
