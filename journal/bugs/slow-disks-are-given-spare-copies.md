# Disks that were all slow were given spare copies of whole segments

**Found by** a model that ran [44 peers with aged disks](../aged-disks.md#on-one-machine-with-full-cores-and-a-full-disk-queue) on one real disk.

**How it showed.** Repair sent 3.9 GB, against 1.5 on a disk in memory. Three lost copies took up to 35 and 37 s to replace, against 3.7. Simulated, with syncs of 14 s on all 10 peers, 30 copies of segments became 63; with 2 s they stayed 30.

**Cause.** A holder that does not answer an offer in 8 s gets a stand-in, which copies the whole segment. If all disks are that slow, the stand-ins are too, and get stand-ins of their own.

**Fix.** A stand-in declines while its own writes take over 4 s. No wait is longer, so a quick disk stands in as soon as before. It does not decline if it replaces a peer that is down, refuses or is silent, or a disk that fails, or if the sender has the last copy.

**Test.** `tests/peer/test_slow_stand_ins.py`. The run of 44 real peers has not been repeated, so it is not known whether its copies now take under 30 s.

**Cost.** An offer has one more field.

**Tried and failed.**

- A stand-in also declined in place of a holder that was up, but refused or could not be reached. That left two copies for as long as the stand-ins were slow. A stand-in now declines with another answer than a refusal, so the sender can tell the two apart.
- A disk counted as slow for 8 s after its last slow write. Five spare copies were still made as the disks recovered, since the holders' last writes took longer than that.
- The receiver judged whether it was a stand-in. Under a partial cut it sees other peers up than the sender does, and declined a copy that was due. The sender now says so.
- Rejected: to wait longer for an answer when the sender's own disk is slow. Silence may be a broken link, whose stand-in would then take up to 28 s.
