# A fork's search spent the budget that its import needed

**Found by** a model that followed up [leads on the operator's tools](../leads.md).

**How it showed.** In 3 of 24 forks with `stop.evaluations = 13`, the import took 12 evaluations and the run made 14 or 15.

**Cause.** A fork's samples and rescorings count towards the budget, but are never refused: an acknowledged entry may not be left out. A peer that had finished its own import spent the rest on children, before another peer's import asked for it.

**Fix.** Each peer reserves the whole budget from its start until it has opened its first folder, for at most 20 s. It then keeps twice that folder's results and samples, for each folder that it expects to read, until it has nothing left to import. So the search goes on during a long rescoring, unless the budget is near its end.

**Test.** `tests/peer/test_fork_budget.py`.

**Cost.** Under a budget, a fork's search and its submits begin only once every peer has opened a folder. With a budget that is small for its import, they wait until that has ended. So they also wait while the import does, say for room, which a model that tested the operator's tools reported. That stays, as the search would spend what the import needs, and `status` names the wait.

**Tried and failed.** Rejected by reasoning:

- No search under a budget until the import has ended. Every machine without an old folder would idle through a rescoring of hours, and the whole ring while a folder is awaited.
- A reservation that begins when a folder is opened. The budget has been shared out by then.

## What is left

The search does not wait for a folder or a peer that is late, and may have spent the budget when it comes: 25 evaluations in place of 13, simulated with folders that are 30 s late. The ring has since come to [reserve for each folder that it owes](../seals.md#the-importer), and makes 13.
The reservation is also too small if a late folder is much larger than all others, or is the first to show a changed fitness.

The import alone may need more than the budget. It did in 6 of those 24 forks, with 20 to 39 evaluations. A small fork also scores most results three or four times: 46 to 71 evaluations for 20 to 26 results, in four simulated forks of four peers.
Each holder of an entry begins with its own segment so that the others find it done, but it has over 32 results under way, which in a small run is all of them. A result that now fails or is infeasible is kept nowhere, so each holder tries it in a run of any size: 3 to 6 times, as that model found. The owner of each id now scores it once.
