# A variable that `os.path.expandvars` read was not compared

**Found by** a model that tested the Python library and joining.

**How it showed.** A noisy function opened `$DATASET/m.txt`. It resumed with another `DATASET`, and listed 30 results of each data set.

**Cause.** Reads of variables by libraries do not count, and that included the standard library.

**Fix.** `expandvars` and `string.Template` read for their caller, as `os.getenv` does. `expanduser` still does not, since it mostly leads to caches.

**Test.** `tests/optimize/test_command_line_and_paths.py`.

**Cost.** None is known.
