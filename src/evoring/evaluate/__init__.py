"""Runs the user's code in worker processes, so that nothing it does can stall or crash the ring process.

- `workers`: the processes, on both sides of their `protocol`. `workers.pool` is the Evaluator port.
- `project`: the snapshot of the user's files, and the folder in which evaluators work.
- `watch`: what a call of the problem has read and written, and whether it still counts.
- `isolation`: a real copy of the snapshot for each evaluator, in place of the watch on the project.
- `checks`: repeats of results, which keep another fitness function out of the run.
- `trials`: checkpoints and pruning, behind `trial`, which is `evoring.trial()`.

`problem` calls the user's code, wrapped by `seeding` if the run starts from an export. `traits` checks what it returns,
and `weights` stores what is large. Stored functions and folders' names refer to `trial` by its path, so it cannot move.
"""
