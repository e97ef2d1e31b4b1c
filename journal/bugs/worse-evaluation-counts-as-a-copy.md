# The holder of a worse evaluation counted as a holder of the better one

**Found by** the simulator, in `random-106165`, on a commit that changed its timing.

**How it showed.** An entry was acknowledged with nine holders, of which three had it. The others had another evaluation of the same structure.

**Cause.** A promotion named entries by id alone.

**Fix.** It names the score too, and a peer with a worse evaluation leaves that id out of its answer. Repair brings it the better one.

**Test.** `tests/peer/test_worse_evaluations.py`.

**Cost.** Ten more bytes for each entry in a promotion.
