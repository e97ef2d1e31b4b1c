# A setting that the last release had stored crashed every peer after the upgrade

**Found by** a model that ran the changelog's upgrade steps.

**How it showed.** A run of `ec17ae2` had been given `configure archive.disk_mb=0.0005`. After the upgrade its peer exited 1 with a traceback at every start, so the setting could not be raised.

**Cause.** [A fix](configure-with-a-tiny-disk-budget-kills-the-ring-for-good.md) narrowed that setting's bounds, and a peer applies the bounds to the stored config too. The bounds of `islands.draw_every` and
`islands.lookahead` had also been narrowed, and 2^63 did the same.

**Fix.** A stored value beyond the bounds counts as the nearest valid one. New values are refused as before, and the next `configure` asks for a valid one in place of the old.

**Test.** `test_settings_that_a_release_took_and_this_one_refuses_keep_no_peer_from_starting` in `tests/ring/test_upgrade_steps_of_operators.py`.

**Cost.** None.

**Tried and failed.** An upgrade step to change the setting beforehand was rejected: whoever missed it would have a ring that cannot start.
