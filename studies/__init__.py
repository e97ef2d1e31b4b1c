"""Measurements that take too long for the tests. The pages under docs/ have their commands and results."""
