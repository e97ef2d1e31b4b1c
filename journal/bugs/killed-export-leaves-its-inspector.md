# A killed `export` left a process behind

**Found by** a model that was fixing other bugs.

**How it showed.** The process that scores an export again was still running 20 minutes after the command had been killed. The problem's evaluation hung.

**Cause.** Only the command limited its time.

**Fix.** It ends within a second of its parent.

**Test.** `tests/ring/test_killed_export.py`.

**Cost.** None.
