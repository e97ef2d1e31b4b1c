# `minimize` started over in silence if the function named a tensor or `scipy.stats.norm`

**Found by** a model that tested the clients.

**How it showed.** After Ctrl-C at 150 of 200, the unchanged script made 200 evaluations in another folder and said nothing. With `dir`, it was refused. So it went for `from random import gauss`, a fitted `TfidfVectorizer` and a `KDTree`.

**Cause.** A value was hashed by its pickle, which may hold an address or a global generator's state. Those hashes name the default folder, so the old folder was never looked at.

**Fix.** `optimize/resuming/states.py` says what counts in such objects. A generator that every evaluator seeds anew counts by its type: the global ones, and all of a noisy function's.
A new default folder is announced with what differs from the latest one that has its space or its function. A folder that holds the released hashes is opened with those, and records the new ones beside them.

**Test.** `tests/optimize/test_states.py`. Its torch is a stand-in. With real torch, 20 kinds of object from torch, scikit-learn, SciPy and pandas had the same hash in two processes, and another after a change of seed.

**Cost.** A new search that names such an object hashes its values twice. Another library's pickle may still hold an address; the search then begins anew, names the value and advises a `version`.

**Tried and failed.** Rejected: counting every generator by its type. A function that is not noisy may copy a seeded one, so its seed decides the scores.
Also rejected: letting a `version` be added to a folder later. Someone who adds one after an edit would get the old answer.
