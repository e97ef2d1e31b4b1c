# `status` never named a slow peer that had more evaluators

**Found by** a model that checked a record of clients' requests.

**How it showed.** A peer with 8 evaluators became six times slower than four peers with one. For over 80 s nobody was named.

**Cause.** Structures grow costlier as a search goes on, so a peer is compared only with those that have made as many evaluations. There were none.

**Fix.** The count is taken for each evaluator, in which a slow machine falls behind.

**Test.** `test_a_slow_peer_is_named_though_its_many_evaluators_have_made_the_most`.

**Cost.** A byte in each row.

**Tried and failed.** Comparing the foremost peer with those behind it would call it slow whenever it is the first to reach costlier structures.
