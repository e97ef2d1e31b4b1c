"""The flights: generated or read from logs, then split, scaled and cut into windows."""
