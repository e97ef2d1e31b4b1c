"""Copies, exports and counts."""
