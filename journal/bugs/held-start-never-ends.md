# `run` waited for ever if it was held from its start

**Found by** a model that tested the operator's tools.

**How it showed.** A file was added beside a problem's data, and a backup was restored. `run` said only that its peers had yet to show that they reproduce the run's results, and still did after 150 s.

**Cause.** `run` learnt of a hold from the ring's status. Peers whose first check is held form no ring.

**Fix.** While no ring answers, `run` reads its peers' last events. It exits with their message once each has logged nothing but failures for 20 s, of which the last is a hold.

**Test.** `tests/ring/test_long_hold.py`.

**Cost.** None. `status` at such a peer still only points to its log.
