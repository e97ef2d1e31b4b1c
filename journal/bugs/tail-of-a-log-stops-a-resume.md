# A look at the log of a problem that uses scikit-learn keeps its run from resuming

**Found by** a model that worked in the project of a real `evoring run` as a user would.

**How it showed.** The constructor called `logging.basicConfig(filename='train.log')`, and an older log was in the snapshot. With `tail train.log` every 2 s, the resume exited with status 2 and "cannot load the problem". `38be3ae7` resumes.

**Cause.** A file is learnt as a log only if an evaluation opens it. Otherwise it passes for one only during a call in which it grows, and it does not grow during the loads. With scikit-learn loaded, anyone's read is put down to the problem.

**Fix.** A file that a load has opened for a handler of `logging`, and has not used otherwise, is a log from then on in that process. That ends once a call reads it through Python or names it in a command. Other files that a load appends to are not excused, since they may be templates.

**Test.** `test_a_look_at_a_log_of_logging_holds_nothing` in `tests/host/test_one_observation.py`.

**Cost.** A program that reads such a log without being given its name is not noticed, as was already so whenever the log grew.
