# `minimize` gave the old answer after an edit that it reached by `getattr`

**Found by** a model that tested the clients.

**How it showed.** A search chose among five models with `getattr(models, p["kind"])`. The worst was mended to score -100, and the same script said that nothing new was searched, and gave 1.0. So did an edit of a value in
a settings object that also held a random generator.

**Cause.** The fingerprint followed only names that stand in the code. And it dropped a whole object if any part of it differed at each start.

**Fix.** Where code looks names up as it runs, each string in it or in the space counts as a name, or as the beginning or end of a function's name. An object with a live part is hashed field by field, without that part.

**Test.** `tests/optimize/test_names.py`. It also demands that a second start with no edit changes no hash.

**Cost.** An edit of an unused function can begin a search anew, if its name begins or ends with such a string.

**Tried and failed.** Hashing every function of a module that `getattr` may reach was dropped. One that prints the time since the start would keep any search from resuming. So would `main`, once its budget is raised.
Taking every `eval` for the built-in would do the same to `model.eval()`. A name that no string hints at is left to the four results that are evaluated again.
