# Eight slow downloads blocked every other download at a peer

**Found by** a model that tested the clients.

**How it showed.** A request for 10 bytes of weights got no answer in 20 s, and `history` wrote no rows.

**Cause.** A stream of large weights held one of eight slots until its end, and the wait for a slot had no limit.

**Fix.** Streams have 32 slots of their own. A request that finds no slot in 5 s gets 503.

**Test.** `tests/web/test_slow_downloads.py`.

**Cost.** Up to about 64 MB more of memory while 32 streams run.
