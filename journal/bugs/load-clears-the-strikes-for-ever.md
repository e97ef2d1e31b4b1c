# A second run in a project never evaluated, and said nothing

**Found by** a model that tested the latest fixes.

**How it showed.** The constructor wrote `params.sh`, evaluations appended to it, and a script read it. The second run had that file in its snapshot, and stayed at 0 evaluations with no error.

**Cause.** An unseen read of a changed file is repeated until it has three strikes. Each repeat began with a load, whose write cleared them.

**Fix.** A load's write keeps the strikes. The run is now held, with the file and the remedy named.

**Test.** `test_a_template_that_each_load_writes_and_each_evaluation_extends_is_not_repeated_for_ever` in `tests/host/test_ordinary_work.py`.

**Cost.** None.
