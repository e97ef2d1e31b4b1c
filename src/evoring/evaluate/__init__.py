"""Runs the user's code in worker processes, so that nothing it does can stall or crash the ring process.

In the ring process: `pool` is the Evaluator port, `jobs` the queue that its workers share, `slot` keeps one worker
alive, and `verdicts` tells a structure's failure from an outage. `child` is the process, which `spawn` gets from the
fork `server`, itself a fork of the `nursery`. `probe` loads a problem once. `check` tests workers
against the run's fitness function, with `samples` and `memory`, and `repeats` puts its evaluations in the history.
`culprits` holds back submits that crash peers. `clashes` picks the results to repeat if evaluations share a file.

In the worker: `worker_main` loads the problem, or inherits it if `sharing` allows, with its own `generators` and files
(`inheritance`). `surroundings` undoes what an evaluation has changed, and `blame` knows a disk's errors.
`worker` is the job loop and `channel` its input and output. `problem` calls the user's code, wrapped by
`seeding` if the run starts from an export, while `inputs` notes what `audit` sees it read.
That draws on `declared`, `names`, `scripts` and `unread`, and gives `fingerprints`.
`trial` is `evoring.trial()`, with `checkpoints`, `provenance` and `rungs`. `scratch` notes shared files.

`devices` gives each worker its GPUs. Both sides share `protocol`, `arena` and `spool`.
"""
