# A peer that was cut off and replaced could not hand over

**Found by** a model that tested restarts and the finish.

**How it showed.** One peer of five was cut off for 40 s, and its id was started elsewhere. After the heal it exited, and the finished run's `top` lacked about 280 of 1,000 ranks that it called exact.

**Cause.** Holders fetch candidates from the sender's id, and that now led to the new process. The outbox had a few seconds, and the entries and the history had none.

**Fix.** The old process stops being that peer, and goes on as a courier without an id (`peer/courier.py`), which others call back at its address. Its islands go to its successor, with the outbox, from memory. Entries, history and its copies of others' islands go as a leaver's do. It says that it has handed over only on their answers. After 120 s without progress it names what is only in its folder. A process that finds its id alive at its start does the same, so starting it again is a remedy that works.

**Test.** `tests/peer/test_replaced.py`.

**Cost.** A replaced process lives until it has handed over. Messages are unchanged.

**Tried and failed.** Two designs were rejected on paper. Going on under the old id would keep two voters with one id for as long as the hand-over lasts. Joining as a newcomer and draining needs a majority and three epochs, and the ring knows the old folder by its seat.
