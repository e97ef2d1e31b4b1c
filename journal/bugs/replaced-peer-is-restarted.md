# A launcher could restart a replaced peer

**Found by** a model that read the code for faults.

**How it showed.** It was not seen in a run. A peer that is started again takes its id back if it does not hear of its successor in time.

**Cause.** The launcher knew such a peer by its last words. It trimmed a long log before it read them, a full disk has none, and it never read those of a process that it had taken over from another launcher.

**Fix.** The peer tells its launcher by an exit status, and logs `replaced` for one that cannot get that. The end of a trimmed log is kept for the message.

**Test.** `tests/launch/test_replaced.py`.

**Cost.** None.
