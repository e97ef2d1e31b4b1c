"""Forks and restores: a new ring imports what the seals of an old one list, and never changes their source."""
