# After a mistaken `recover`, the losing side's stall ended a reunited run that was improving

**Found by** a model that tested the fixes to the core.

**How it showed.** Two of five peers were cut off and recovered, found nothing better, and finished. Within 4 s of the heal the whole ring said "the best has not improved in 150 evaluations". Its longest stall was 35.

**Cause.** A peer carried its verdicts over to the other branch if the rules were equal. But a stall, or "the space has run out", rests on what one branch's members found, and so do the done reports that follow.

**Fix.** A peer keeps its verdicts only under a config that descends from its own. Otherwise it keeps the operator's orders, `stop` and `retire`, and judges afresh. That removes the comparison of rules.

**Test.** `test_the_losing_sides_verdict_does_not_end_a_run_that_improves` in `tests/peer/test_losing_verdicts.py`, for both verdicts.

**Cost.** A config names 32 ancestors. A peer that is further behind cannot tell its branch, and so reports done again unless the ring has its report.
