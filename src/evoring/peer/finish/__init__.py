"""The token, its ledger, and the end of the run (P5, P6, P7)."""
