# Seeds kept the rate of their old logs

**Found by** a model that tried inputs from public bug reports.

**How it showed** Seeds from 4 Hz logs were ranked and assessed on 1 Hz flights, exported with `step_s` 0.25, and refused the run's own logs.

**Cause** `rescore` returned the old weights, which hold the old rate.

**Fix** A network that is scored again takes the rate and units of the flights that it was scored on, as its children do. That holds for forks too.

**Test** `tests/pitch/test_misreadings.py`: `test_a_network_holds_the_units_and_rate_of_the_flights_that_it_was_last_scored_on`.

**Cost** None.
