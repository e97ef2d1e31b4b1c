"""Studies of the pitch problem's trainer and of its selection."""
