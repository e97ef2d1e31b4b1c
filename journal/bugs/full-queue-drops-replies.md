# A full queue dropped replies in silence, and copies of islands stopped

**Found by** a model that tested large candidates on real processes.

**How it showed.** Four peers had candidates of 12 MiB, links of 1 Gbit/s and no fault. A peer that then lost its disk came back with a state that was 32 s old in 2 of 5 runs, and took 80 s to restart in 3.

**Cause.** The network dropped a payload if 8 MiB were queued for its address. The caller waited for as long as the reply would take at 200 KB/s, which was 75 s. The peer should have stopped breeding meanwhile, but did so
only while copies had moved in the last 15 s.

**Fix.** `Network.send` says when it refuses, and the call then fails after 50 ms. If the reply is refused, the caller is told so in a datagram. The queue takes 32 MiB. Breeding waits for late copies for as long as any holder is up and has not refused them.

**Test.** `tests/peer/test_refused_calls.py`. On real processes, in one run, the restart took 5 s and the state was under 1 s old.

**Cost.** More memory for a slow address. A call that fails at once could make its caller spin, hence the 50 ms.
