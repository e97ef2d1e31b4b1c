# An update succeeded and reached no peer

**Found by** a model that tested the clients and guards.

**How it showed.** After `update --dir` and then `update run.toml`, 2 of 3 peers kept the first update for good. An update by invitation reached 0 of 3. Each exited with 0.

**Cause.** An update was numbered by, and stored beside, the one run file that it was given. The ring was never asked. By reading: a damaged update also counted as none, so a restart ran the first code.

**Fix.** The serial follows the clock and exceeds the peers'. The update is stored in every folder of the run that this machine sees, and the command succeeds only once every member reports that snapshot. A damaged update is an error. See [the decision](../confirmed-updates.md).

**Test.** `tests/ring/test_updates.py` and `tests/host/test_updated_code.py`.

**Cost.** The command takes up to 3 s more, or as long as joined machines need to fetch. It exits with 1 while a member is down or out of its reach.
