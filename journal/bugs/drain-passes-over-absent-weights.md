# A drained peer said that it had handed over weights that were away

**Found by** a model that tested the core.

**How it showed.** Three peers were drained while their `bundles/` was unmounted. After 120 s all exited with 0, saying that they had handed everything over. All 20 acknowledged entries then gave 404, and nothing told the operator to keep the volumes.

**Cause.** An entry whose weights count as lost belongs to no segment, and the hand-over looks only at segments.

**Fix.** Such entries, and results that are set aside, are named in `left_behind`, as unreadable history already was. The peer exits with 1 and names the remedy. In a copy of the script that follows it, peers on the old folders brought back all 20. Waiting for the weights was rejected, since a drain is the advice for a failing disk and must end.

**Test.** `test_a_drained_peer_names_the_weights_that_were_away` in `tests/peer/test_absent_storage.py`.

**Cost.** The peer exits with 1 even if other copies exist, since it does not ask.
