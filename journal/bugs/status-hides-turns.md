# `status` did not say that a machine ran one evaluation at a time

**Found by** an earlier review, as a known issue.

**How it showed.** Evaluations took turns because a file kept changing in the project, and `status` named no obstacle.

**Cause.** A peer only logged that, and only `run` and `launch` read its log.

**Fix.** The peer's row gives it as what keeps its evaluators idle, beside slow links and disks. `status` shows an obstacle of the kind `slow` for as long as it lasts.

**Test.** `test_status_names_a_peer_for_as_long_as_its_evaluations_take_turns` in `tests/ring/test_snapshots.py`.

**Cost.** Such a peer shows no slow link or disk meanwhile. A `minimize` without `listen` still tells of its turns only on standard error.
