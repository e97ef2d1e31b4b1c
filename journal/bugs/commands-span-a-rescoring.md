# Commands and pages mixed the scores of two runs across a rescoring

**Found by** models that tested the operator's commands and the clients. A backup that was under way during `update --rescore`, and whose first peer had crashed, exited with 0. It replaced the last whole backup with the old code and the new scores. One loop over `Client.archive()` gave 2,000 old scores and then new ones. With an old client file, `front` and `report` put the new figures under the old names, and `export` gave the worst result rank 1. Four of nine open dashboards showed both kinds of scores as current.

**Cause.** A rescored run answers to the old run's keys, and a client followed it without a word. Three commands compared the id themselves, once, and `backup` only at its first peer.

**Fix.** A client can be bound to one run, and then raises `Rescored` for any other's answer. `Target.connect` binds every command to the first run that answers, and those that need the run's code to the run of their file. Only `status --watch` and `logs` follow. Listings and histories check each part. Names and directions come from the ring if it is not the file's run. The page takes nothing but an overview from another run, and then forgets the old one.

The id is checked in the answer and not sent with the request, so this also holds against peers of 0.6.0. A command that changes the run asks for its revision first, and so sees the id before it takes effect.

**Cost.** `front`, `niches`, `report` and `plot` make one more request with an old client file.

**Tests.** `tests/web/test_rescored_runs.py`, and `test_a_page_that_stays_open_through_a_rescoring_shows_only_new_scores` in `tests/web/test_dashboard_truth.py`.
