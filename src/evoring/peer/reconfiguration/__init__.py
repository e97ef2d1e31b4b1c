"""How the config changes: the start, joining, leaving, and what operators ask for."""
