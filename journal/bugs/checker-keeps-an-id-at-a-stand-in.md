# The checker kept an id at a stand-in that had given way

**Found by** the scenario `elastic-81`, after other changes had shifted its timing.

**How it showed.** P1 was called breached, by an acknowledgement with "holders [11, 13, 11]".

**Cause.** `recover` at the machines 9 and 11 gave both the id 5. When they met, 11 gave way and joined as 8. The holders 5, 7 and 8 were three machines, but the checker placed an id where it was last booted.

**Fix.** When a machine gets a new id, its old one goes back to the last other machine that still has it.

**Test.** `test_scenario_that_once_failed[elastic-81]`.

**Cost.** None.
