"""Runs the user's code in worker processes, so that nothing it does can stall or crash the ring process.

In the ring process: `pool` is the Evaluator port, `jobs` the queue that its workers share, `slot` keeps one worker
alive, `child` and `spawn` are the process and its descriptors, and `probe` loads a problem once. `check` tests workers
against the run's fitness function, with `samples` and `memory`, and `repeats` puts its evaluations in the history.
`culprits` holds back submits that crash peers. `clashes` picks the results to repeat if evaluations share a file.

In the worker: `worker` is the job loop and `channel` its input and output. `problem` calls the user's code, wrapped by
`seeding` if the run starts from an export, while `inputs`, `listings` and `watched` note what it reads.
`trial` is `evoring.trial()`, with `checkpoints`, `provenance` and `rungs`. `scratch` notes shared files.

`devices` gives each worker its GPUs. Both sides share `protocol`, `arena` and `spool`.
"""
