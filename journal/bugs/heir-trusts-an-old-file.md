# The last heir confirmed an entry on a damaged file

**Found by** the random scenario with seed 853000294 and `--zones`.

**How it showed.** Three of four peers left on notice. An acknowledged entry that all three had held was then unknown to the fourth, whose disk had been damaged.

**Cause.** The last heir read its copies back before it took the leavers' entries. For a new entry it trusted a bundle that was already on its disk, and found the damage 0.5 s after the last holder had gone.

**Fix.** It reads back after the copy too, and confirms nothing while a listed entry lacks its weights.

**Test.** `tests/proving/sim/regressions/heir-trusts-an-old-file.toml`.

**Cost.** The three leave 0.6 to 1.3 s later.
