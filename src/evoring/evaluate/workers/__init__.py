"""The worker processes.

In the ring process: `pool` is the Evaluator port, and `jobs` the queue that its workers share. `slot` keeps one worker
alive, with what the slots have in `common`. `outcomes` hands its `replies` to the peer, and `verdicts` tells a
structure's failure from an outage. `child` is the process, which `spawn` gets from the fork `server`, itself a fork of
the `nursery`. `probe` loads a problem once. `culprits` holds back submits that crash peers.

In the worker: `worker_main` loads the problem, or inherits it if `sharing` allows, with its own `generators` and files
(`inheritance`). `worker` is the job loop and `channel` its input and output. `surroundings` undoes what an evaluation
has changed, `blame` knows a disk's errors, `leaks` its growth, and `cuda` a failed kernel.

`devices` gives each worker its GPUs. Both sides share `arena`, `parents`, `rows` and `spool`.
"""
