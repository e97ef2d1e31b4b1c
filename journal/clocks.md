# When is a row a moment?

## The problem

The reader knew ten names for a clock and took every row as the next moment. Logs laid out as Dynon, Garmin's G3X, PX4
and ArduPilot write them broke both beliefs, and nothing looked wrong:

- Under another name the clock was a number like any other. So gaps were joined, and the networks could read the time.
- PX4's microseconds gave rows "4000 s apart".
- With two estimators taking turns, the next row is the other one's view of the same moment. The test skill was 0.9997.

The layouts of Dynon SkyView, G3X, X-Plane, ArduPilot and AirData were read from parsers in public repositories. The
tests imitate them. The only real logs tried are five from Garmin units and twelve from NGAFID.

## Finding the clock

| Option | Verdict |
|---|---|
| A table of vendors | Exact, and silent on the next vendor. Not built. |
| By values alone | A steady climb, or fuel used, rises like a clock. And values cannot give the unit. Not built. |
| The name nominates, the values decide | Chosen. `Time to waypoint` falls and `Loop time` does not advance, so both stay inputs. |

A column with an unknown name is the last resort, and only if it rises by exactly one step, or by a round one on average.
It then shows gaps but claims no rate.

A bare number has no unit. Recorders write between about 0.5 and 500 rows a second, a factor of 1,000, so nearly every
step fits only one of seconds, milliseconds and microseconds. Refusing would have refused every PX4 log. A wrong guess moves no
gap, and mislabels the rate alike in training and prediction. So it is guessed, and said.

## Interleaved sensors

Repeated times are no sign: a clock in whole seconds repeats on every 4 Hz log. Nor is a column that cycles: a subframe
count does. The sign is in the target. Between successive moments it changes least from one row to the next, and as much within a tick as
across one. If instead the rows with the same label are mostly nearer to each other than neighbours are, the label names sensors.

The first rule compared mean squares. It passed every test, and then refused 7 of 380 random slices of the real logs: on the
ground, pitch and ground speed flicker together, and a few rows decide a mean. Counting rows in place of summing squares refuses none.

Such a log is refused, not split: one file would give two near copies of a flight, and they could land in training and test.

Still missed: two noisy sensors with no label, under a clock that could have been rounded to 0.1 s or 1 s; this gets only a stated
assumption. A target that was filled forward onto other sensors' rows, each with its own time, gets no word. One sensor's whole
flight followed by another's is taken for two flights, unless their label has a name such as `C` or `Instance`.

## Runs that 0.2.0 began

A run's identity hashes each log's numbers and the lengths of its stretches, so any change in reading ends old runs. Three choices follow.

- The ten plain names still win, and the rule for a jump is the same. Counters stay in the hash, and leave only the list of channels.
- Files stay whole in the split wherever 0.2.0 could use them. The split is not in the identity, so dividing them would have changed
  every fitness in silence.
- Where the reading does differ, the identity gains a key that says why. The refusal that old runs get anyway then names the cause.

The 17 real logs have the same identity and split under both versions. That comparison caught a wrong guess: a part of a log was
left out if its mean step over 64 rows passed 1.6 times the usual. One real Garmin log skips ticks so often that it did, and lost
74 rows. The bound is now 1.9, so a change from 3 Hz to 2 Hz within one file goes unseen.

## Speed

The new checks slowed one core on real Garmin logs from 76-79 to 51-60 MB/s, and 1,000 logs were already the worst case. With 800 MB in
1,000 files, on a busy 32-core machine, one run each of `data check`:

| | Wall | CPU |
|---|---|---|
| Eight threads ("Read logs in threads, and write predictions with polars") | 18.9 s | 34 s |
| Eight processes | 5.5 s | 23 s |

The guess had been that threads would do, as polars releases the interpreter's lock. But a log of 1 MB is hundreds of small calls.
On ten logs processes lost, 1.4 s to 0.8 s, so there is one for each 16 MB.

Against 0.2.0 on an idle machine, three alternating runs each: checking 1,000 logs went from 25-30 s to 7.9-8.8 s, a first start on
them from 22-28 s to 7.0-8.0 s, and predicting one log of 350 MB from 11-13 s to 5.0-5.6 s. Short logs did not change.
[Reading logs](csv-library.md#whole-commands) has today's figures.

## The extra

onnxruntime only checked each exported graph, and it sends telemetry. An environment variable turns that off, but a
promise should not rest on a vendor's switch. ONNX's own reference evaluator does the same check, and still catches a wrong GRU. A search of
the other dependencies' Python sources and metadata for telemetry found none; their native code was not examined.
