# `lineages` left out leading lineages

**Found by** a model that checked records of clients' requests.

**How it showed.** With islands of 4, six of the ten leading lineages were missing. With default settings, up to 19 of 200 answers lacked a lineage that was improving.

**Cause.** A peer kept no more bests than its islands have members. And a best that was above the confirmed best of the ring was left out to keep P4, though it was the peer's only result of that lineage.

**Fix.** A peer always keeps 16. A read first gathers the bests, then waits up to 5 s for the highest to be confirmed, and otherwise refuses.

**Tried and failed.** The first fix waited for the best to reach that result's rank, with its id. A model that tested it found `lineages` refused for ever on a plateau, where a tie never becomes the best. Only scores are compared now. It also found a leaver's lineages missing until they were adopted, so a peer with islands to adopt counts as unreachable.

**Test.** `tests/peer/test_lineages.py`.

**Cost.** A peer with under 16 members stores up to 16 sets of weights for lineages, and a fork has as many more to import.
