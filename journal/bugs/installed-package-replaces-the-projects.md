# An installed package took the place of the project's own

**Found by** a model that compared runs with plain Python.

**How it showed.** The project had a patched copy of an installed package, which was listed in `inputs` or `ignore`. Every score came from the installed one, with no error.

**Cause.** A module that the snapshot lacked gave way to an installed namesake, so that a file which is added later changes no score. That also hit the modules which it lacks on purpose.

**Fix.** Workers and the Pythons that they start get the patterns of what is declared or left out, and import such a module as a plain Python would. A started Python that has not yet imported `fnmatch` still prefers the standard library to such a namesake.

**Test.** `test_a_package_that_the_snapshot_leaves_out_hides_its_installed_namesake` in `tests/host/test_ordinary_work.py`.

**Cost.** A run that began with the installed package now gets the project's, and its check refuses it if the scores differ.
