# Fresh processes ran other code than the caller

**Found by** a model that tested the Python library and joining.

**How it showed.** A method that the program had replaced was lost, and 74 of 100 scores were wrong.

**Cause.** Only the copy for other machines was compared with the program.

**Fix.** Both are, and the caller scores the best itself at the end.

**Test.** `tests/optimize/test_last_checks.py`.

**Cost.** Such a program is refused.
