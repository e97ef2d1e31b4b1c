"""Runs a scenario on real peer processes with real HTTP clients, on one machine or on many.

`runs` has the entry points, and `session` takes one machine from launch to audit. `director` turns each scheduled
action into signals (`fleet`), changes to a stopped peer's disk (`seats`, `disks`), or conditions on a running peer's
ports (`conditions`). Machines never talk to each other: each derives the same schedule, keys (`plan`) and addresses
(`layout`), and `logs` puts their records together for the checker.
"""
