# An object of the space kept what earlier evaluations had set

**Found by** a model that tried the product as a user.

**How it showed.** The space held a model, and the function called `set_params` with one option. 57 of 60 stored scores were not those of their structures.

**Cause.** Every evaluation of a worker got the same object.

**Fix.** The worker pickles each mutable object that an evaluation gets, before its first use and after each. If the pickle differs, the worker is replaced by a fresh fork (`optimize/spaces/mutations.py`). The buffers of arrays stay out of the pickle. A large one is read only if the kernel says that the fork has written one of its pages, and the kernel is asked only after a page fault.

**Cost.** A call of an empty function took 4 µs of CPU with no mutable object, 14 with a `Ridge`, and 26 with an array of 80 MB (means of 5,000, on a busy machine).

**Test.** `tests/optimize/test_objects_in_a_space.py`.

**Rejected by reasoning.** A deep copy for each evaluation breaks `p["model"] is small` and `table[p["model"]]` in silence, and copies a data set each time. Restoring attributes in place misses state that lives in C. Read-only arrays are refused by Cython's memory views, and torch ignores the flag. A new worker for every evaluation throws away lazy imports and compiled kernels.

**What cannot be seen.** State that no pickle holds, such as a connection's; and a write into the middle of a large array by an evaluation that then leaves a forked process running, which shares the page again.
