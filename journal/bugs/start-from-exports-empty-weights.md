# After `start_from`, an export had empty weights at exact ranks

**How it showed.** A search with weights of 300 KB was narrowed to a range in which no earlier leader lay. Every exported rank but the first had an empty `weights.bin`, with no warning.

**Cause.** `start_from` keeps scores from the history, which has no weights. Such a result looked like one whose function had returned none. So did those beyond the 64 MB that are handed over, and those whose earlier folder was deleted before it was read.

| Option | Why not, or why |
|---|---|
| Evaluate them all again | Up to `archive.size` evaluations beyond the budget |
| Leave them out | `top`, the front and the islands lose true scores |
| Lower `exact_to` alone | `get` and `export --id` would still write empty weights |
| Evaluate the best five again, and mark the rest | Chosen: a default export is whole, and no reader is misled |

**Fix.** The mark is the metric `evoring.weights_not_kept`, so it needs no new format, and backups, forks and a further `start_from` carry it. An export gives a marked rank no folder, says so, and calls only the ranks above it exact. Saving its weights is refused, and `minimize` warns if it is the `best`.

**Cost.** Up to five evaluations, where there was one.

**Tests.** `test_an_export_of_a_narrower_search_has_no_rank_without_its_weights` in `tests/optimize/test_whole_answers.py`, and `tests/results/test_unreadable_weights.py`.
