"""Runs the user's code in worker processes, so that nothing it does can stall or crash the ring process.

In the ring process: `pool` is the Evaluator port, and `jobs` the queue that its workers share. `slot` keeps one worker
alive, with what the slots have in `common`. `outcomes` hands its `replies` to the peer, `doubts` settles those that it
keeps back, and `verdicts` tells a structure's failure from an outage. `child` is the process, which `spawn` gets from
the fork `server`, itself a fork of the `nursery`. `probe` loads a problem once. `check` tests workers, by `requests`,
against the run's fitness function, with `samples` and `memory`, and `repeats` puts its evaluations in the history.
`culprits` holds back submits that crash peers. `clashes` picks the results to repeat if evaluations share a file.

In the worker: `worker_main` loads the problem, or inherits it if `sharing` allows, with its own `generators` and files
(`inheritance`). `surroundings` undoes what an evaluation has changed, `blame` knows a disk's errors, and `leaks`
its growth.
`worker` is the job loop and `channel` its input and output. `problem` calls the user's code, wrapped by
`seeding` if the run starts from an export, while `inputs` notes what `audit` sees it read.
That draws on `declared`, `names`, `scripts` and `unread`, and gives `fingerprints`.
`trial` is `evoring.trial()`, with `checkpoints`, `provenance` and `rungs`. `scratch` notes shared files.

`devices` gives each worker its GPUs. Both sides share `protocol`, `arena`, `parents`, `rows` and `spool`.
"""
