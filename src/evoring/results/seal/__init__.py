"""Seals: what a run holds, listed once, whether it is read from a live ring, from folders or from a backup."""
