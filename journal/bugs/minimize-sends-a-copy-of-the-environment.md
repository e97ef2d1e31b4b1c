# A copy of the environment was sent to machines that join

**Found by** a model that reviewed the fix for `os.environ` itself.

**How it showed.** With `ENV = os.environ.copy()` in a global and `listen`, every variable went into the snapshot.

**Cause.** Only the `os.environ` object was sent by reference.

**Fix.** The packed bytes are searched for a variable's name beside its value, and for the value of `PATH`. If the code does not name that variable, the call raises.

**Test.** `tests/optimize/test_shipped_environment.py`, with six kinds of copy.

**Cost.** Such a program must make its copy inside the function. Filling the copy from each machine's own variables was rejected, as it would change scores in silence.
