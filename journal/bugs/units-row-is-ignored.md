# A log's own row of units was ignored

**Found by** a model that tried inputs from public bug reports.

**How it showed** A log whose units said rad and km/h trained beside logs in deg and kt. `predict` on it had an error of 14, against 0.00009 for
persistence.

**Cause** Only the clock used the row of units.

**Fix** `pitch/logs/units.py` finds the row and gives each unit one spelling. A column in another unit than most logs' is not read, and its log is
left out if it is the target or was asked for. A network holds the units of its inputs, and `predict` refuses others.

**Test** `tests/pitch/test_misreadings.py`: `test_a_log_in_other_units_is_refused`, for five layouts.

**Cost** A few bytes for each input in a network's weights. Networks of earlier releases hold no units, so `predict` cannot check those. A run of an
earlier release on such logs is refused, with the cause.

**Tried and failed** By reasoning: converting. `nm`, `g` and `in` each mean more than one thing, and a wrong conversion is silent.
