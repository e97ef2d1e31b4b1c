# A simulated fetch replaced a file that was already whole

**Found by** the random scenario with seed 840100045.

**How it showed.** The simulator stopped with "a row is written before its bundle is here".

**Cause.** A batch of small bundles brought a file and synced it while a fetch of the same file was under way. The simulated fetch then put its own unsynced file in that place. The real port makes the two take turns, so real peers never had this fault.

**Fix.** The simulated fetch ends once the file is whole.

**Test.** `tests/proving/sim/regressions/fetch-meets-a-batch.toml`, which is that scenario.

**Cost.** None.
