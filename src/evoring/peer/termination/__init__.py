"""The token, its progress table, and the end of the run (P5, P6, P7)."""
