# `join` did not compare a package that an update imports inside `evaluate`

**Found by** a model that reviewed the code, as a known issue.

**How it showed.** A machine with another version joined.

**Cause.** An update named only the packages that loading and breeding had imported.

**Fix.** It also names the installed packages of every new import statement. A module that is imported by a computed name is still left out.

**Test.** `tests/ring/test_packages_of_an_update.py`.

**Cost.** A joiner needs such a package even if that statement never runs.
