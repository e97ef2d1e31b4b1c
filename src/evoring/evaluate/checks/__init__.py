"""Repeats results, to keep a machine whose fitness function is not the run's from contributing.

`check` tests workers, by `requests`, with `samples` and `memory`, and `repeats` puts its evaluations in the history.
`doubts` settles the outcomes that a worker has held back. `clashes` picks what to repeat if evaluations share a file.
"""
