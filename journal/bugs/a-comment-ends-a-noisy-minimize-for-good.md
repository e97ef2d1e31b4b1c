# A comment in a module that was imported late ended a noisy `minimize` for good

**Found by** a model that tested the clients. The [mark on mixed folders](noisy-minimize-mixes-two-versions-of-its-data.md) had made it permanent.

**How it showed.** The call raised, and the folder was refused even after the edit was undone.

**Cause.** Such a module's source was listed as data, and compared by its bytes.

**Fix.** Python source is hashed by its syntax tree. An evaluator keeps what it has imported, so during a call an edit counts only once an evaluator has read the other version.

**Test.** `tests/optimize/test_files_come_and_go.py`.

**Cost.** If a function scores the comments of a `.py` file, only the results that are evaluated again show an edit of them.
