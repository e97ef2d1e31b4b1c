"""pygmo and Propulate on real processes. All but `timing.py` runs in the tool's own environment, without evoring."""
