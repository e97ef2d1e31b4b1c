# `launch` never named a hung peer

**Found by** a model that tested the operator's tools.

**How it showed.** The manual says that the launcher names a process that hangs. `run` did so after 10 s, and `launch` said nothing in 60.

**Cause.** Only `run` follows the ring's status, and the warning was part of that loop.

**Fix.** Both share `launch/silence.py`. `launch` asks each of its own peers about itself every 10 s, which involves no other peer.

**Test.** `tests/ring/test_hung_peer.py`.

**Cost.** One local request for each peer every 10 s.

**Tried and failed.** At first any error counted as silence, so a model that tested the fix was told to kill a peer that was loading its problem for 40 s. A process is now asked only once it has logged an event, and only a wait counts.
