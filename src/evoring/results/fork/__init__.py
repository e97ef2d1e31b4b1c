"""Forks: a new run that imports the results of an old one from its peers' folders, which it never changes."""
