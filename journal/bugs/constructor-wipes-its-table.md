# Each new evaluator wiped the table that the constructor begins

**Found by** a model that tested plain use.

**How it showed.** A constructor had `open("table", "w")`, and evaluations added rows. Every failure, restart or `export` loaded the problem again, and emptied the file. Evaluators also wrote over each other's rows. `export` wiped a log of `logging` with `filemode="w"` too.

**Cause.** A plain program loads its problem once, and evoring loads it many times.

**Fix.** A text file that a load leaves open only for writing appends, until the problem seeks in it. Once a call has extended a file that the load began, and has used it in no other way, the user's cache remembers that, and later loads by the same code append to it.
Making every `"w"` of a load append was not built, since it would double a settings file that the constructor writes. So the file is still wiped by the first load on a machine that shares the folder but not the cache, after an edit of the constructor, if it is opened in binary mode, or if evaluations also read it.

**Test.** `tests/host/test_tables.py`, and `test_an_export_wipes_no_log_or_table_of_the_run` in `tests/ring/test_snapshots.py`. `tests/known_issues/test_folders.py` shows what remains.

**Cost.** Each load repeats the header, and a new run keeps the rows of an earlier one.
