# A peer that had left gave wrong counts

**Found by** a model that checked records of clients' requests, and one that tested the ring's controls.

**How it showed.** Between its removal and its exit, a drained peer showed 2,340 evaluations for 2,046. Launched again, it showed 299 of a finished run's 400.

**Cause.** The count was always the others' plus the peer's own, although the config had credited a former member already. `member=true` refused only applicants.

**Fix.** A former member gives the table's total. It refuses `member=true`, and any status after the finish.

**Test.** `tests/peer/test_agreed_rules.py`.

**Cost.** None.
