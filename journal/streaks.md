# Calls that touch nothing share one watch

This continues [a call that touched nothing](untouched-calls.md) and [the worker's loop](worker-loop.md).

## The problem

A worker took 194 µs of its own for each free evaluation with its 1.43 breedings, where 0.4.0's loop had been built for 30. Half was the watch on the project: the folder's lock, a new record and a judgement for every call.

## The rule

A *streak* is a run of calls that use no file, start no program and meet no event. They share one record and keep the folder's lock. The first call that ends otherwise is judged in full, as one that began up to 20 ms earlier and did nothing until then. So no verdict is new, and no guess is added.
