"""Backups: a seal with all that it lists, in a folder of files that are named by their hashes."""
