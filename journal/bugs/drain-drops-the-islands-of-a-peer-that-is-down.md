# A drain dropped the only copies of the islands of a peer that was down

**Found by** a model that tested the core.

**How it showed.** A peer was down, and peers that held copies of its islands were drained. They left with exit 0. The peer came back without its disk, and said `lost`.

**Cause.** A holder that had once shown a version to its owner, as a former stand-in does, took that version for spare from then on. It passed it on neither when the owner went down nor when it left itself.
A leaver also counted the copies that it had made on peers which had died or restarted since.

**Fix.** A version is spare only while the very process that merged it is up. A copy counts as handed over only while the process that confirmed it is up, and stays.

**Test.** `tests/peer/test_spare_copies.py`. The finder's script was not kept. Another model wrote a new one for real peers: the owner said `lost` before the fix, and `recovered` after it.

**Cost.** When a peer goes down, each former stand-in sends one manifest to each holder. One that has a later version fetches nothing.
