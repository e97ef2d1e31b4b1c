# `minimize` sent the caller's whole environment

**Found by** a model that tested the clients.

**How it showed.** After `from os import environ`, a cloud key that the function never read reached a joined machine and a backup.

**Cause.** cloudpickle copies `os.environ` by value.

**Fix.** `os.environ` and `os.environb` are pickled by reference.

**Test.** `tests/optimize/test_shipped_environment.py`.

**Cost.** None. A copy that the program has made itself, such as `dict(os.environ)`, is still data of the function.
