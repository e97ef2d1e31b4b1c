# A killed ring's folders gave an old count, and lacked the last results

**Found by** a model that tested real processes, and compared each answer with the fitness function's own log.

**How it showed.** After `kill -9` of a whole ring that had made 7,617 evaluations, a backup of its folders was restored "after 5,227", and the run overshot its budget. `evoring.load` gave 377 evaluations with 398 results in `top`. Results of the last second, even the best, were missing at ranks that were called exact. A resume had all of them.

**Cause.** The readers counted from the progress tables, which are saved every 20 s, and `load` had a second copy of that logic. They read the spool only for records in doubt.

**Fix.** `peer/search/unsaved.py` says which spooled outcomes a saved version lacks, for a resume and for the readers alike. The seal lists those results as it does an outbox's, and calls no rank exact below a loser that is above the floor. It counts from each version and its spool, and `load` takes the seal's count. The tables still stand for peers of which no state was read.

**Test.** `tests/results/test_killed_folders.py`.

**Limits.** A resume trusts the spool of a machine whose check was cut short only once it passes. A reader cannot run that check, so it takes only the records in doubt from such a spool.

The run's elapsed time came from the tables too, and so was up to 20 s old. Each saved version now has it, in whole seconds.
