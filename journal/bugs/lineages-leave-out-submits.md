# `lineages` left out submitted candidates

**Found by** a model that checked a record of clients' requests, and a model that tested the clients.

**How it showed.** Five submits were the best five of the run, and only the first was listed.

**Cause.** Only a child's result was noted as the best of its lineage.

**Fix.** A submit's result is noted too.

**Test.** `tests/peer/test_submits.py`, `test_each_submit_leads_a_lineage`.

**Cost.** None.
