# `minimize` hangs if another thread closes a connection as it starts

**Found by** a model that tested the clients.

**How it showed** Beside six threads that fetched pages, 2 of 88 calls hung and 1 raised "for want of memory".

**Cause** The numbers of the caller's connections were listed before the fork. If one was closed meanwhile, the fork server's own socket got its number, and was then replaced with a dead one. A connection or file that was opened meanwhile stayed shared.

**Fix** The fork lists its descriptors itself, when it has no other thread, and leaves out its own two.

**Test** `tests/optimize/test_closed_descriptors.py`.

**Cost** One more listing for each call.

## A fork in the middle of another call's start

**How it showed.** On two overloaded cores, the same script hung again, in its first twelve calls.

**Cause.** One call had forked while three others were inside `Popen`. Its fork server held both ends of their pipes, so their launchers never got a request. It was itself waiting for a lock, by all signs that of a module which another call had been importing.

**Fix.** One lock keeps a call's fork apart from the other calls' `Popen` and late imports.

**Test.** `tests/optimize/test_calls_from_threads.py`.

**Cost.** A call may wait for another's first import. The lock does not cover what the caller's own threads import.
