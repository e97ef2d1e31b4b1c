# A parent's unpacked files could stay on the disk for ever

**Found by** reading the code.

**Cause.** A worker locks a file in the folder, and then writes a byte to it. The peer removed the folder only if that byte was there and the lock was free. Nothing syncs the byte, so a power cut could leave the files without it, as could a kill leave a folder without its lock.

**Fix.** After ten minutes, a folder or a half-written bundle whose lock nobody holds is removed, with or without the byte.

**Test.** `tests/host/test_bundles.py`.
