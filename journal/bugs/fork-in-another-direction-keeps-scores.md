# A fork in another direction called a wrong front complete

**Found by** a model that tested fronts and niches.

**How it showed.** It lacked 307 of the 375 members that its own history gave.

**Cause.** The fork compared only the objectives' names. The old ring had dropped what the new direction prefers.

**Fix.** Any change of direction has the results scored again, so the old rows no longer count as the fork's scores.

**Test.** `tests/ring/test_chains.py`.

**Cost.** One evaluation for each imported result.
