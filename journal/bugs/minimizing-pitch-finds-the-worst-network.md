# Minimizing the pitch error found the worst network

**Found by** a model that tested the pitch problem.

**How it showed.** With `direction = "minimize"`, rank 1 had a validation MSE of 0.21, where the best of 150 networks had 0.06.

**Cause.** The score became the error only if the size was a second objective. Otherwise the ring minimized the skill.

**Fix.** A search that minimizes always gets 1 minus the skill, also in a subclass that keeps `evaluate`. The size alone is refused. The identity names the score, so a run that has minimized the skill cannot mix both.

**Test.** `tests/pitch/test_direction.py`.

**Cost.** Such a run of 0.4.0 does not go on.
