# A test failed on a warning about an earlier test's garbage

**Found by** the test suite, once, on Python 3.14.

**How it showed.** A test of the simulator's watchdog failed with "unclosed database", though it opens none.

**Cause.** Three tests turn warnings into errors. The collector ran inside one, and freed a connection that an earlier test of that process had left.

**Fix.** `tests/conftest.py` collects the garbage before each such test. No test changed. Which test leaves the connection is not traced.

**Test.** None is kept. A throwaway test that left an open file in a cycle made the watchdog's test fail without the fix, and not with it.

**Cost.** One collection for each of those tests.
