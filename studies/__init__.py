"""Measurements of how well the ring searches. docs/search-quality.md has their commands and results."""
