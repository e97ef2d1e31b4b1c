# Two threads that imported at once crashed a starting peer

**Found by** the outside check's scenario `mixed-1`, once, on two cores that four scenarios shared.

**How it showed.** A peer exited 1 in its first seconds, with `_DeadlockError` on `importlib.resources.abc` while a thread imported the web server. A launcher would have started it again.

**Cause.** The web server's import enters `importlib.resources` from the top. The traceback does not show the other thread, but the history's thread imports `importlib.metadata` at about that time, which
enters the same package at `abc`. Each then holds the lock that the other needs, and Python raises in one of them.

**Fix.** Every import on a thread of the peer takes one lock: those of the web server, TLS, the metrics and the version.

**Test.** `tests/host/test_late_imports.py` holds the server's import open, and demands that the history's thread imports nothing meanwhile.

**Cost.** The first rows of a process's history may wait for the server's import.
