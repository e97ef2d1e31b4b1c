# minimize returned the old answer after a number in a library's closure changed

**Found by** a model that tested the clients.

**How it showed** With `distance = make_distance(1.0)` changed to 4.0, the second call returned 1.0 at once (3 of 3 runs).

**Cause** A function of another module was hashed by its name, without its closure.

**Fix** The fingerprint follows closures through the user's modules. For an installed package, which counts by name, a resume evaluates a few old
results again and sees the difference. Both came with the fix for edited modules and data.

**Test** `tests/optimize/test_closures.py`, with the factory in the project and among installed packages.

**Cost** None beyond that fix's.
