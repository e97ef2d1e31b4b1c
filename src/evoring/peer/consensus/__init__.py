"""The few things that must be certain, and the poll that makes them so (P4, P7)."""
