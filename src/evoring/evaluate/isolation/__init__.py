"""`problem.isolated`: each evaluator is a plain loop in its own real copy of the snapshot.

evoring invents no link there, tidies nothing, and needs no watch. `copies` is a peer's end, which chooses their place,
and `own_copy` is a worker's, which is `copying` one. `leftovers` removes them, and keeps what evaluations have written.
`obstacles` says why a copy cannot serve a run. `tidying` is the exception, for problems that count on a private folder.
"""
