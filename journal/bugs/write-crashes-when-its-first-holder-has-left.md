# A write crashed its coordinator if the first holder had left meanwhile

**Found by** the simulator, with seed 113000250.

**How it showed.** A `KeyError` ended a peer that was giving an entry its copies.

**Cause.** All the copies had gone to one machine, so it looked for a peer on another, clockwise from the first holder that it had asked. That one had left the ring during the write, and had no position.

**Fix.** It begins at the first of them that is still there.

**Test.** The scenario `elastic-113000250`.

**Cost.** None.
