# A leaver took the last index of the leaders with it, and ranks were then called exact without some

**Found by** a campaign of random scenarios (seed 42020300, `--elastic`, on `35cc440`).

**How it showed** In simulation, the last peer of four called 100 ranks exact in a list of 53. It had listed 76 before. The missing leaders were on the disks of two members that were down (P8).

**Cause** That peer had come back on an empty disk. The only other peer that was up had notice, handed over its own entries, and left 2 s later. It did not hand over its index, which names
every leader. Only polls spread an index, and no poll came in time. The last peer then built a new index from its own disk, and took it for complete.

**Fix** A peer wishes to go only once the next three peers that stay have pulled its index, in their present incarnations.

**Test** `tests/peer/test_last_heir.py`.

**Cost** One more message, `TakeIndex`, beside the rest of a hand-over. The heirs save the index up to half a second after they have confirmed it.
