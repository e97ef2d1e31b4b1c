# `minimize` gave the old answer after an edit in a folder without `__init__.py`, and in eight more ways

**Found by** a model that tested the clients.

**How it showed.** The worst of eight models was mended to score -100. The same script said that nothing new was searched, and gave 1.0.

**Cause.** There were three. A namespace package has no `__file__`, so it was not taken for the user's. A subclass of `dict` or `tuple` counted by its items alone, and a `MappingProxyType` by its type.
And since the [last fix of built names](minimize-stale-after-an-edit-reached-by-name.md), only plain functions, classes and modules could have one.

**Fix.** A package without a file goes by its folder. A container counts with its class, attributes and default factory. Anything may have a built name.
A value's name must match in case too, unless the code changes cases: that keeps a parameter `start` from standing for `START = time.time()`.

**Test.** `tests/optimize/test_states.py`.

**Cost.** A value that differs at each start keeps a search from resuming if the code looks names up and can spell its name. The message names it.

The same model listed more blind spots, which now count too: a function's attributes that the code names, a property's setter, a `partial` that has been given its function's name, and a name that is held in a global dict or list.
So do the subclasses of the user's classes, if the code names `__subclasses__` (`tests/optimize/test_subclasses.py`).
