# Submits, the stall rule and `start_from` overlooked violations

**Found by** a review of graded constraints before their release.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A submit of a leader could get 422 | Of a structure's earlier results it took the highest score, even one with a violation | They are ranked as on an island, the feasible first | `tests/peer/test_earlier_results.py` |
| The stall rule ended a search whose violations were still falling | It saw only the scores that reach the outbox, which takes no violation | While there is no best, it also sees the merit of the islands' least violation. That is below every score, so no message changes | `tests/peer/test_true_reasons.py` |
| `start_from` refused a search with nothing feasible | It began by reading the best | It then reads the history alone | `tests/optimize/test_objectives.py` |
