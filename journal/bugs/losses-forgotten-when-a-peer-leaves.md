# `status` forgot a peer's losses when it left

**Found by** a model that tested restarts and the finish.

**How it showed.** A peer reported `recovered`, and was drained. Then `status` said that no peer had lost work in this run.

**Cause.** The counts were only in the peer's row of the progress table, which goes with it.

**Fix.** They are among the totals that the config credits to a former member. `status`, the dashboard and `evoring_ring_losses` include them.

**Test.** `tests/peer/test_what_outlives_a_peer.py`.

**Cost.** Two more numbers for each of the 512 former members that a config lists.

**Tried and failed.** The line was first reworded to "no member has lost work". That passed the script, and the loss was still forgotten.
