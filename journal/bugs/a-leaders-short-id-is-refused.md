# Side by side refused a leader's short id, and showed another candidate

**Found by** a model that tested the dashboard in a browser.

**How it showed.** After 2,000 evaluations, 18 of 20 short ids were refused, and the previous candidate stayed under the new id.

**Cause.** Only ids of the sample, the front and the niches were completed.

**Fix.** Every id that the page links to is completed. An id that names no candidate, or two, empties its side. A slow answer to an earlier id is dropped.

**Test.** `test_the_short_id_of_a_leader_that_is_not_in_the_sample_is_found` and `test_an_id_that_names_no_candidate_or_two_shows_none` in `tests/web/test_explore.py`.

**Cost.** None.
