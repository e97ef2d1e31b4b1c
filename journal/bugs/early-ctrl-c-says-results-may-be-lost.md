# Ctrl-C while the peers started said that results may be lost

**Found by** a model that tested the fixes for hand-overs, forks and launchers.

**How it showed.** In 3 of 36 early interrupts, `run` exited 1 with that warning. The peers had ended with status 130 or a segmentation fault.

**Cause.** The launcher passed SIGINT on to a peer that was still importing its modules. Python then ends in many ways: of 90 peers interrupted in their first half second, 26 died of the signal, 2 exited 130 and one exited 1. The segmentation fault did not come again, and was not traced.

**Fix.** A launcher starts its peers with SIGINT blocked. A peer unblocks it once it has a handler, and exits 0.

**Test.** `tests/launch/test_early_interrupt.py`.

**Cost.** An early Ctrl-C waits for the peer's imports.

**Tried and failed.** Adding those statuses to the harmless ones was rejected: 1 and a segmentation fault also end a peer that has unsaved results.
