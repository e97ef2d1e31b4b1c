# `minimize(listen=...)` took one value for a copy of the environment

**Found by** a model that tested the Python library.

**How it showed.** A function that used `SCRATCH_DIR = os.environ["SCRATCH"]` was refused.

**Cause.** The search for a variable's name before its value also matched a part of the global's name.

**Fix.** A match is excused if the whole word around the name is one that the code uses. At first only whole words were matched, and a model that tested the fix had a copy sent whose names all had a prefix.

**Test.** The last test of `tests/optimize/test_shipped_environment.py`.

**Cost.** None.
