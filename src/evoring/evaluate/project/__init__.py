"""The user's project: its snapshot, later updates of that, and the folder in which evaluators work."""
