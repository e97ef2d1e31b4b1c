"""Learns what a call of the problem has read and written, and decides whether that call counts.

`inputs` notes what `audit` sees the problem read. It draws on `declared`, `names`, `scripts` and `unread`, and gives
`fingerprints`. It asks the `working_folder` whether a call counts, which `project` judges by the `activity` in the
project's folder. `scratch` notes shared files.
"""
