"""Learns what a call of the problem has read and written, and decides whether that call counts.

`inputs` notes what `audit` sees the problem read. It draws on `declared`, `names`, `scripts` and `unread`, and gives
`fingerprints`. `project` judges a call by the `activity` in the project's folder. `scratch` notes shared files.
"""
