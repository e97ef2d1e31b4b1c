"""The shared, grow-only archive: storing, acknowledging, repairing and reading entries (P1, P3)."""
