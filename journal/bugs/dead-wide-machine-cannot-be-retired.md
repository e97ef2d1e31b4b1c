# A dead machine's peers without votes kept the others from retiring it

**Found by** a model that checked a record of clients' requests.

**How it showed.** A machine of six peers died beside three of one. `retire` was refused and the run could not finish, if a replacement had joined first, if its peers were retired one at a time, or if it had died while it was joining or being drained.

**Cause.** A retirement needs most members, without the observers. A peer was an observer only while it stayed and its machine had all the votes that it might have. A dead machine takes up no further vote, so any such change made all its peers count again.

**Fix.** Each config records the members that were left out of that count and still have no vote (`Config.observed`). Newcomers are left out too, as far as their machine would otherwise have half of the members. They count again once they vote.

**Test.** `tests/peer/test_dead_observers.py`. The checker works the same set out from the line of configs, and does not read the record.

**Cost.** A few bytes in the config of a ring with observers.

**Tried and failed.** A cap on each machine's share of the count needs no record, and covers all four cases. But it rises with each machine that joins. After two replacements, one more crash would block the retirement although most voters were up. This was worked out on paper.
