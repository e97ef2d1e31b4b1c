# A peer that was cut off across a `continue` said that the run had finished

**Found by** a model that tested the operator's tools, as a lead.

**How it showed.** Its status said `finished`, and a `status --watch` that turned to it ended.

**Cause.** The peer cannot tell a cut from the exit of the others, which is how a finished ring usually ends. The watch compared epochs only for answers that it had waited for.

**Fix.** A watch that has seen the run go on takes no finish from an earlier epoch. A finished peer without a majority says that the others may have continued.

**Test.** `tests/peer/test_missed_continue.py`.

**Cost.** None.

**Tried and failed.** Considered and rejected: refusing to say `finished` without a majority. The last peers of every ring that exits would then never say it. So a client that has reached only such a peer still gets `finished`, with that obstacle.
