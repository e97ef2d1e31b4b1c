# A walk of the project skips a declared folder

**Found by** a model that tested the snapshot.

**How it showed** With `inputs = ["data/big"]`, `Path("data").rglob("*.csv")` found only part of the data, and 61 of 61 scores were wrong.

**Cause** The declared folder was one link, and walks do not enter links.

**Fix** It becomes a real folder with a link for each file. Up to 1,000 files, that happens before the load. A larger one is unfolded a level at a time, just before Python lists the folder above it, because a million links for each evaluator would be wasted on a problem that never walks from above. Another program that walks from above still meets a link there.

**Test** `tests/host/test_working_folder.py::test_a_walk_enters_a_declared_folder`
