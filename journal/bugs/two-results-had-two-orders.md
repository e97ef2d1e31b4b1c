# Two results of one structure were ordered in two ways

**Found by** a model that checked records of clients' requests.

**How it showed.** A stopped run never finished. `niches` gave one result's fitness with another's metrics. `lineages` named an id twice.

**Cause.** Rows were ordered by score and traits, but most other places went by the score or the id alone. The outbox kept a result because its id was an elite's, and never sent it because it was displaced. A tied leader passed for delivered with no copy, and the holder of one tied result confirmed the other. Lists took the metrics of whatever the id named by then.

**Fix.** `elites.precedence` is the one order. Promotions, descriptions and the news of lineages' bests carry labels. A list takes only the metrics of an equal result, and asks for the repeat if the id has moved on. Lineages that arrive at one structure share a row.

**Test.** `tests/peer/test_two_results.py`, `tests/peer/test_worse_evaluations.py`.

**Cost.** The messages change, so the version of the wire is 5. Two results with the same score and traits still stand for each other: each holder keeps the first that it got.
