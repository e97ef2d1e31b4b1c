"""The search itself: islands, breeding, claims and migration."""
