"""Copies on other peers: who should hold what, how it gets there, and how lost copies are replaced."""
