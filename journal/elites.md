# Which results a front and a map of niches keep

**Problem.** The archive kept the best of one number, so a small network that was less accurate was evicted.

**Choice.** Keep the maxima of a fixed partial order (`model/elites.py`), because those merge in any order. A front that is cut by crowding distance does not.
