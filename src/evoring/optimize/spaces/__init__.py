"""Maps structures to points of the unit cube and back: an `encoding`, made of `parts` and `constants`."""
