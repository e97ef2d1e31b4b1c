# `minimize` hangs if another thread closes a connection as it starts

**Found by** a model that tested the clients.

**How it showed** Beside six threads that fetched pages, 2 of 88 calls hung and 1 raised "for want of memory".

**Cause** The numbers of the caller's connections were listed before the fork. If one was closed meanwhile, the fork server's own socket got its number, and was then replaced with a dead one. A connection or file that was opened meanwhile stayed shared.

**Fix** The fork lists its descriptors itself, when it has no other thread, and leaves out its own two.

**Test** `tests/optimize/test_closed_descriptors.py`.

**Cost** One more listing for each call.
