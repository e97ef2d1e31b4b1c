# An output that was kept open was never flushed

**Found by** a model that tested how problems are run.

**How it showed.** 300 of 300 rows were missing after an orderly finish.

**Cause.** Workers end without running exit handlers.

**Fix.** The files that the problem holds open are flushed after each call.

**Test.** `tests/host/test_working_folder.py::test_a_log_loses_no_line_and_costs_no_worker`.

**Cost.** A search through all objects whenever a new file stays open.
