"""The vocabulary that every part shares: candidates, the search, run and export files, answers and errors."""
