"""The vocabulary that every part shares: candidates, the search and run files, answers and errors."""
