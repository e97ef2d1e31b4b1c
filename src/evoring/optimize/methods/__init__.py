"""The ways to breed a point: the island's `operators`, and the CMA-ES with which a `portfolio` shares the children."""
