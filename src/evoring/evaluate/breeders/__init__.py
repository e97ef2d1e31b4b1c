"""Calls of `breed` apart from the evaluators, for `problem.breeders`.

In the ring process: `pool` is the Breeders port. In the breeders' process: `main` runs the calls side by side.
Both use the `spool`, which has the answers until they are committed. `island` is what a call may see.
"""
