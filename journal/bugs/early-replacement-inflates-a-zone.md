# A machine that was replaced before it was retired made its zone count as lost

**Found by** a model that tested the ring's controls.

**How it showed.** In zones of 3, two dead machines were replaced before the standing order retired them. One more death then passed for the loss of that zone, and a zone that was really lost was never retired. A ring of 9 that was refilled early waited to have 12 members.

**Cause.** Only joins after a retirement counted as replacements, so the dead and their replacements both counted towards the former sizes.

**Fix.** The config remembers the zones of newcomers that join while voters are absent, until those return or are retired. A negative count of wear was the first idea, but says nothing of a replacement in another zone.

**Test.** `tests/peer/test_lost_zones.py` permutes the joins and the retirement.

**Cost.** One more epoch if an absent member returns after a join.
