# A late disk hid the progress of a newcomer

**Found by** a model that reran the script of [the late backup](late-backup-stops-a-recovered-ring.md) after its fix.

**How it showed.** With all six peers up, `status` said "Peers are up, but no news of their work arrives. (peer 6)". One run.

**Cause.** Both histories had given out id 6. The late disk brought the dead one's progress row, whose incarnation was higher, so no row of the living peer replaced it.

**Fix.** A row has a 16-bit mark of the grant of its id. One that the config's grant contradicts loses to any other.

**Test.** `tests/peer/test_late_disks.py`.

**Cost.** About 3 bytes in each progress row. Two grants have the same mark once in 65,521.
