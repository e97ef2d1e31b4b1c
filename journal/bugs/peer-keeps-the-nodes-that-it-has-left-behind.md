# A peer kept its islands in memory once more each time that it joined anew

**Found by** a model that counted a peer's objects during [long runs](../memory-over-weeks.md).

**How it showed.** A peer with candidates of 250 KB was paused, retired and let in again, nine times. Its process grew from 114 to 180 MB, while another peer stayed between 98 and 120. A rebuild of its database does the same.

**Cause.** A new id begins a new node in the same process, and three things kept the old ones. The first node had been frozen along with the imported modules. The last was still named by a variable in `Peer._run_nodes`. The others were cyclic garbage, and Python collects by
the count of new objects, whatever they weigh. A peer's count hardly grows: one with slow evaluations made no collection in six minutes, and busy ones made their first full one after 50 minutes. A failed request's traceback waits in the same way, with any weights in its frames.

**Fix.** Only what exists before the first node is frozen, the variable moves on to the new node, and the process collects once a minute (`host/upkeep.py`). In the same run the peer then went up and down between 126 and 144 MB.

**Test.** `tests/host/test_garbage.py`, on a real process. It fails if any one of the three changes is taken out.

**Cost.** A collection pauses the peer for 17 ms of CPU a minute, or 80 ms with 100,000 entries, which is the most that the default budget holds.
A process that has not grown [now collects every ten minutes](../standard-load-profile.md).
