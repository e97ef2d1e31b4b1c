# The pages showed a noisy run's luckiest draw in place of its winner

**Found by** a model that tested the dashboard and the report.

**How it showed.** The winner's panel gave one draw as its fitness, and the comparison began with the luckiest result. A report had dashes for the best's cost and notes. Beside the warning that the leaders lack room, a tile said that 0% of the room was used.

**Cause.** The panel and the comparison knew only entries. A report's points were made without cost and notes. The tile counted only the archived entries' part of the room.

**Fix.** Both pages give the winner its mean, and begin the comparison with it. Points have their cost and notes. The tile says 100% when the leaders' part is full, and names the other figure.

**Test.** `tests/web/test_dashboard_truth.py` and `tests/web/test_explore.py`.

**Cost.** One more read. Members of a front or of niches still come without cost and notes.
