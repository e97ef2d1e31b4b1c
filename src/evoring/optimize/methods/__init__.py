"""The ways to breed a point: the island's `operators`, and the distributions `gradient` and `portfolio`."""
