# The first machine gave up a silent member without being asked

**Found by** a model that compared the documents with the project's requirements.

**How it showed.** `run --listen` and `minimize(listen=...)` ran `retire`, or even `recover`, a minute after their own peers were done. A laptop that was asleep lost the results that only it held.

**Cause.** It was meant for users who do not watch.

**Fix.** That code is gone. The launcher waits, and names the command.

**Test.** `tests/launch/test_hosting.py`.

**Cost.** An unattended search waits for a machine that is gone for good, unless it has a standing order.
