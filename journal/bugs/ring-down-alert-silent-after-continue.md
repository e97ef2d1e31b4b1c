# EvoringRingDown stayed silent after a continue

**Found by** a model that read the code for faults.

**How it showed** A peer that was scraped at the finish did not return for the continued run. The others then died, and no alert fired.

**Cause** Any peer's last report of a finish silenced the rule for seven days.

**Fix** A finish counts only until some peer reports a later epoch.

**Test** The last case in `tests/web/alerts_test.yml`.

**Cost** `deploy/alerts.yml` must be copied again.
