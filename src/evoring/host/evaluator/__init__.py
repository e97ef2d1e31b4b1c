"""Runs the user's code in worker processes, so that nothing it does can stall or crash the ring process.

In the ring process: `pool` is the Evaluator port, `slot` keeps one worker fed and alive, `child` is the process and its
descriptors, and `probe` loads a problem once. In the worker: `worker` is the job loop and `problem` calls the user's
code, wrapped by `seeding` if the run starts from an export. Both sides share `protocol` and `spool`.
"""
