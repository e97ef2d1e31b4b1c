# A fork kept the scores of a package's old version

**Found by** a model that tested the operator's tools.

**How it showed.** A package that affects a few structures was upgraded, and the run was forked. The fork kept the old scores, so 17 of 17 such leaders were wrong by 50, and their ranks were called exact.

**Cause.** The fork compared only `__version__`, and only of what `init`'s few evaluations had imported.

**Fix.** The run file also notes pip's version of each package that the problem's modules import anywhere. A fork compares pip's versions too, and scores again if the old run did not note such a package.

That missed packages which are imported by a computed name or through another package, and no reading of the code can find all of those. So the run file now lists every installed package. A run without that list is scored again if its code has a computed import, or imports a package that requires others.

**Test.** `tests/ring/test_fork_after_pip.py`.

**Cost.** `init` reads the problem's modules once more. A fork of an earlier release's run scores again if its code has an import that `init` did not reach. So does a fork after the upgrade of a package that only shares its name with a module of the project. Any upgrade or removal of a package has a fork score again, even of one that the problem never uses.

**Tried and failed.** The first form parsed the whole project, as `update` does. It passed the same tests, but every `init` would have paid for that, so the imports are found in the text. The second left out every name that a file or folder of the project has, and so missed the package that `models/solver.py` wraps.
