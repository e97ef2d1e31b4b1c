# A stalled disk under the launcher's log blocked the event loop

**Found by** a model that read the code for faults.

**How it showed.** The file system under `launch --dir` was frozen. At the peer's next line of narration it stopped answering, and was declared down.

**Cause.** The line was written on the event loop if `select` called standard error ready, which it always does for a regular file.

**Fix.** The event log's listener runs on a thread of its own. Two other writers remained: evaluators, and `logging`, through which asyncio and aiohttp complain on the loop. Both now go through the bounded backlog of `host/relay.py`.

**Test.** `test_a_problem_may_print_whatever_becomes_of_the_log` and `test_logging_waits_for_no_log_and_what_is_left_out_is_counted` in `tests/host/test_stalled_disk.py`, and `tests/host/test_events.py` for the listener.

**Cost.** Lines that wait for over 2 s at the exit are left out.
