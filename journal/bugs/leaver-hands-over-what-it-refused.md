# A leaver handed over entries and pins that nobody counted on

**Found by** the simulated tests, after several fixes were merged.

**How it showed.** With syncs of 2.5 s, 5 of 24 drains took 30.2 to 32.4 s, where 30 s are allowed.

**Cause.** Writes that were under way when a peer became a leaver changed its segments after it had first offered them.
It then offered them again, which cost each heir two more syncs.

**Fix.** A leaver already refused a new entry whose write ended so late. Now it refuses such a pin too, so no acknowledgement rests on either,
and neither makes an heir's confirmation outdated. Whatever it did confirm was in the segment at its first offer.
If a drain is called off, the confirmations from that time count again only for the very same segment.
Leaving out the higher retentions alone mended one of the five seeds. Three more needed the refused entries left out, and the last a displaced leader that a late pin had brought back.

**Test.** `tests/peer/test_slow_drain.py`. The five drains now take 24 to 27 s.

**Cost.** A leader whose pin is refused is archived in a later round, on the new holders.
