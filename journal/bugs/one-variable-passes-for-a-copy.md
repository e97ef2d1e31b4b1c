# `minimize(listen=...)` took one value for a copy of the environment

**Found by** a model that tested the Python library.

**How it showed.** A function that used `SCRATCH_DIR = os.environ["SCRATCH"]` was refused.

**Cause.** The search for a variable's name before its value also matched a part of the global's name.

**Fix.** The name must be a whole word.

**Test.** The last test of `tests/optimize/test_shipped_environment.py`.

**Cost.** A copy whose names all got a prefix is found only if it has `PATH`.
