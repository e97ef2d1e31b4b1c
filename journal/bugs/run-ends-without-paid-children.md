# A run ended without children that it had paid for

**Found by** a model that checked records of clients.

**How it showed.** After an outage at the end of the budget, 8 to 12 of 20 paid children had neither a result nor a failure. So it was with those of a peer that was retired. By reading, an outage also dropped them beyond 1 MB.

**Cause.** The cost counts as spent once no peer has paid children. A peer did not count those that it had set aside, nor those that it was about to adopt.

**Fix.** It counts both. When it can afford nothing else, it tries the ones that are set aside, as it does when the space has run out. A pack of them that has a paid child is never dropped for room.

**Test.** Three in `tests/peer/test_paid_work.py`. The test of the retirement first passed without the fix, twice: the simulated model notes an evaluation when it begins, and a victim with calls under way leaves budget for the others.

**What the fix broke.** A model that tested it broke one machine for good while that had two paid children. A peer passed structures on only after eight vain tries, for which no budget was left, so the run never ended. A peer that fails its own test evaluation now passes paid children on at once. The last test of that file shows it.

**Cost.** A run whose evaluations fail for good at that point waits until it is stopped, as one with a budget of evaluations does.
