"""The winner of a noisy run, which comes from repeats of its leaders.

`contest` is the state and its rules, `budget` says when a contest is due and how large it is, `repeats` has the ring's
evaluators make the draws, and `hub` takes a contest through its rounds.
"""
