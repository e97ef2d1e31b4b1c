"""Measurements that take too long for the tests. The docs and the journal have their commands and results."""
