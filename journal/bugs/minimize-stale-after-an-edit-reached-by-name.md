# `minimize` gave the old answer after an edit that it reached by `getattr`

**Found by** a model that tested the clients.

**How it showed.** A search chose among five models with `getattr(models, p["kind"])`. The worst was mended to score -100, and the same script said that nothing new was searched, and gave 1.0. So did an edit of a value in
a settings object that also held a random generator.

**Cause.** The fingerprint followed only names that stand in the code. And it dropped a whole object if any part of it differed at each start.

**Fix.** Where code looks names up as it runs, a word of the space counts as a name, alone or joined to a string in the code. So does the last part of a module's name, for `import_module`.
A generator counts by its type, and settings that hold one by the fields that the code names. The cases of a `singledispatch` function count too.

**Test.** `tests/optimize/test_names.py`. It also demands that a second start with no edit changes no hash.

**Cost.** An edit of an unused function can begin a search anew, if a string names it.

**Tried and failed.** Hashing every function of a module that `getattr` may reach was dropped. One that prints the time since the start would keep any search from resuming. So would `main`, once its budget is raised.
Taking every `eval` for the built-in would do the same to `model.eval()`. A name that no string hints at is left to the four results that are evaluated again.

The first fix took any function whose name began or ended with any string. A model that tested it had a search refused because `main` ends with the parameter `n`, and another because `report` begins with the `r` of `open`.
It also hashed all of a settings object, the time of the start included, and still missed a generator in a `partial`, in an estimator and in slots.

The second allowed one word of the space between strings, and took words from docstrings. The next test built names from two options, a number or a global, and had "start" in a docstring stand for `START`.
A name may now be spelt from any number of pieces. Strings with a space in them name nothing.
