# A drained peer crashed as it exited

**Found by** a model that tested the core.

**How it showed.** One of 188 drains on Python 3.11 ended with "TaskGroup is shutting down" and exit status 1, after the peer had left.

**Cause.** Before Python 3.12, `asyncio.wait_for` swallows a cancellation that comes just as its work ends. The keeper of the history then went on, and spawned a task in a group that was closing. The link to the crash is by reading, since it is too rare to repeat.

**Fix.** All eight uses in the source are now `asyncio.timeout`.

**Test.** `test_a_wait_for_the_history_that_is_cancelled_as_it_ends_stays_cancelled` in `tests/peer/test_absent_storage.py`.

**Cost.** None.
