# A file's second flight was read in the units of its first

**Found by** a model that tested the pitch problem.

**How it showed.** A flight in rad and km/h was trained on and predicted as deg and kt.

**Cause.** Units below the names were read only under the first header.

**Fix.** The units beside every header are compared, and a file in which they differ is refused.

**Test.** `test_units_below_a_later_header_are_compared` in `tests/pitch/test_guesses.py`.

**Cost.** None.
