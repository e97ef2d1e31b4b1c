# The same newcomers replaced two zones

**Found by** a campaign of random simulations: seed 830300301 with `--zones --peers 4-14`.

**How it showed.** The standing order retired a zone that was cut off, and its two peers joined again. It then retired a second zone, and 3 s later a third, though nothing had replaced the second. No result was lost.

**Cause.** A newcomer counts as an early replacement while members are absent. Those that refilled a lost zone were counted so too, as a zone with no members left has no record of its losses.
The ring then took its former size to be 10 and not 12, so the second zone seemed replaced as soon as it was retired.

**Fix.** A newcomer fills a vacancy of the lost zone first. Newcomers elsewhere stop being early replacements once they have brought the ring back to its former size.

**Test.** `test_newcomers_that_replace_a_lost_zone_do_not_also_replace_members_that_are_absent` in `tests/peer/test_lost_zones.py`.

**Cost.** None.
