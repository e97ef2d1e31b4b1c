# Queued submits made 355 evaluations on a budget of 200

**Found by** a model that checked a record of clients' requests.

**How it showed.** 200 submits came when 150 evaluations were made, and all were evaluated.

**Cause.** A submit went to the evaluator without a look at the peer's share of the budget.

**Fix.** It waits for an allowance as a child does, and queued children give theirs back to it (`peer/search/submit_queue.py`). Those that are left when the budget is spent get 409. An import sets its evaluations aside beforehand, and does not wait.

**Test.** `tests/peer/test_submits.py`, `test_submits_come_first_and_stay_within_the_budget_of_evaluations`: exactly 200 under either rule, simulated.

**Cost.** Near the end of a budget a submit may wait, and then be refused.
