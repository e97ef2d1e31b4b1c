# Readers of `top` swamped one peer

**Found by** a model that checked a record of clients' requests.

**How it showed.** With 16 clients at each of 12 peers and `archive.size = 30000`, healthy peers were declared down.

**Cause.** Every request went to one hub, which sorted the whole ranking three times for it.

**Fix.** Each peer keeps the ranking, sorted, and answers its own readers from it. Polls are shared, and do not grow with the number of readers.

**Test.** `tests/peer/test_top_readers.py`, which was written after the fix.

**Cost.** Each peer holds the list of leaders, without their weights.

## On three cores

**How it showed.** With all 12 peers and 192 clients on three cores of a loaded machine, 4 of 6 runs still had a `peer_down` or a `token_replaced`.

**Cause.** To answer a poll, a peer looked at every leader that it held, 7,500 here. That took half of the peers' time. Polls were then late, so readers asked for more. Each `top` also copied the ranking.

**Fix.** A peer looks only at the leaders that have changed since the last poll (`peer/archive/holdings.py`). In one run each, slept and with a profiler, the ring answered 75 requests a second before, with three false alarms, and 609 after, with none.

**Test.** `tests/peer/test_cost_of_a_poll.py`.

**Cost.** A byte for each leader. A peer whose index differs from the poller's still lists all that it holds.
