# A path below the home folder passed for a copy of the environment

**Found by** a model that tested the fixes of `minimize`.

**How it showed.** `listen=` refused a script with `DATA_HOME = os.path.expanduser("~/data")`.

**Cause.** A variable's name and value were matched as parts of longer strings.

**Fix.** A folder that is followed by a slash is not the variable's value.

**Test.** `tests/optimize/test_hidden_values.py`.

**Cost.** None.
