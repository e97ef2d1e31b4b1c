# A fork after adding a log was tested on flights that it had trained on

**Found by** a model that tried inputs from public bug reports.

**How it showed** After one log was added, `run --from` dealt the flights anew and kept the networks. For 10 of 12 real PA-28 logs, adding it last
moved a training flight into the test. Seeds had the same fault, which the docs warned of.

**Cause** The split depends on the whole set of logs, and was stored nowhere.

**Fix** A new run file records each flight's split in the option `split`, by its digest and twelve landmarks, so a flight is known when it is renamed,
trimmed or read with other channels. A fork takes the record from the old run file, and seeds from their export. Known flights keep their split,
flights that have gone stay in the record, and only new ones are dealt. Naming a used flight for the test is refused. A run of an earlier release has
no record: its split is worked out again from its logs, and if any is missing or changed, all that its options do not name count as training flights.
What such a run's own seeds were trained on cannot be known.

A subclass of the pitch problem gets no record in its first run, so its split is worked out again as for an earlier release. A fork or a seeded run
loads it once more for that, and gets a record if it passes the option on. If it does not, it is refused when it would hold out a flight that was learnt
from. `tests/pitch/test_unstated.py` shows it.

**Test** `tests/pitch/test_splits.py`.

**Cost** The logs are parsed twice when a run is made, since the record is part of the cache's key. The run file grows by about 140 bytes for each
flight.

**Tried and failed** By reasoning: a split by each flight's hash would be stable, but changes that of every released run. A list of flights inside
each network needs no record, but is as large as the weights at 200 flights, and only shows afterwards that no test flight is clean. In the identity,
the record would have refused every released run.

To give a subclass a record from its first run, the module of any problem with an option `data` was imported once more. A model that tested the fix had
`evoring run` hang in silence on a problem of another kind, whose module started a thread or a helper process. Now no user's code is loaded for this
unless an earlier run has used flight logs, and then nothing that it starts is waited for.
