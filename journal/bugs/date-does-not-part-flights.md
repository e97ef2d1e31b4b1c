# Flights of three days were read as one

**Found by** a model that tested the pitch problem.

**How it showed.** In a sheet with a date and no time of day, windows crossed from one flight to the next.

**Cause.** Dates were read only beside a time of day.

**Fix.** A change of date begins a flight, unless a clock runs on into what may be the next day.

**Test.** `test_a_new_date_begins_a_flight` in `tests/pitch/test_guesses.py`.

**Cost.** None.
