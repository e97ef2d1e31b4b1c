"""Runs a ring on hosts that have only SSH and Python. It is all a client: no peer depends on it."""
