"""The networks: their cells, their weights, and how they are trained and inherited."""
