# An export filled the disk of the peer that it asked

**Found by** a model that tested the clients.

**How it showed.** `export -k 40` of 4 MB weights, at a peer with 60 MB free, lacked 3 to 8 of the best.

**Cause.** The peer kept each bundle that it had fetched for a client for 60 s.

**Fix.** A loan ends 1 s after its last part is read. One that finds no room ends those that nobody is reading, and waits for their room. The first rule alone still lost 1 of 40, since an export first reads only the head of each.

**Test.** `tests/peer/test_loans.py`.

**Cost.** On a nearly full disk a bundle may be fetched twice.
