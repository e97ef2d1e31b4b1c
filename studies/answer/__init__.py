"""Time to the answer against the number of cores. Run `python -m studies.answer --help`."""
