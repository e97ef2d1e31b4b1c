# A late disk hid the progress of a newcomer

**Found by** a model that reran the script of [the late backup](late-backup-stops-a-recovered-ring.md) after its fix.

**How it showed.** With all six peers up, `status` said "Peers are up, but no news of their work arrives. (peer 6)". One run.

**Cause.** Both histories had given out id 6. The late disk brought the dead one's progress row, whose incarnation was higher, so no row of the living peer replaced it.

**Fix.** A peer that crosses over from another [generation](../generations.md#ids) forgets the counts that it knew.
The same cause made `status` count too little after a mistaken `recover` in which each side gave one id to a newcomer: 1,112 evaluations for 1,245 in the simulator.

**Test.** `tests/peer/test_late_disks.py`.

**Tried and failed.** 9e54c08 gave each row a 16-bit mark of the grant of its id, and let one that the config contradicts lose. The test and the script passed. But the scenario `mass-rejoin` then evaluated over 1% of its structures twice, so the change was undone. That scenario has no fork, so probably the 3 more bytes in each row shifted its timing onto a weakness that is there anyway. It was not traced. Before the change, seeds 0 to 6 passed.
