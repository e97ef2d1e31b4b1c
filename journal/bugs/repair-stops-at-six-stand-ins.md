# Repair never reached the disks that had room

**Found by** a model that tested the core.

**How it showed.** With 17 neighbouring disks of 20 full, holders were lost 35 s apart, and took up to all 24 of their entries.

**Cause.** A set had at most six stand-ins, and peers that were known to be full counted among them.

**Fix.** The limit now bounds only how many refusing peers are asked again. The search for willing ones goes round the ring.

**Test.** `tests/peer/test_far_stand_ins.py`.

**Cost.** While nearly all disks are full, choosing holders walks the ring.
