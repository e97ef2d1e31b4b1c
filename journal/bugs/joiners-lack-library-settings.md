# Joined machines scored without the program's settings of libraries

**Found by** a model that tested the Python library and joining.

**How it showed.** With a filter of warnings in the script, 219 of 700 scores were wrong, and so was `best`.

**Cause.** The copy was compared at one structure.

**Fix.** At the end, the caller's forks score the leaders and a sample of the others' results again. A difference raises, and `load` refuses the folder. Sending a list of known settings was rejected, as no list is whole.

**Test.** `tests/optimize/test_listen.py`, the last.

**Cost.** About 20 s at most. The fault is found only at the end, and not at all if evaluations take over 10 minutes.
