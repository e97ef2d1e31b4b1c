# After one burst of reads in the project, every report of a training walked all of it

**Found by** CI, where `tests/ring/test_training.py` timed out once.

**How it showed.** A training of 300 steps that take no time needed over a minute. Under load, 13 of 178 runs of that test failed.

**Cause.** When inotify's queue overflowed, the evaluator made up for the lost events by walking the project. It did so again at every look until the evaluation ended.

**Fix.** The loss is made up for once.

**Tried and failed.** The first guess was that the training made its removed log anew, which one failing run did show. That race is closed too, but the failures went on. A stack dump of a stuck evaluator showed the walk.

**Test.** `tests/host/test_lost_events.py`.

**Cost.** None.
