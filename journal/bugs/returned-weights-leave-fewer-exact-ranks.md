# Too few ranks stayed exact after weights that counted as lost were back

**Found by** a model that wrote a test of a drain, in simulation.

**How it showed.** The weights of all three peers of a finished ring were away until they counted as lost. Every entry came back with them, but `top` called only two of three ranks exact.

**Cause.** `Outbox.give_up` left a mark, since the lost result may have displaced others. Only better results cleared it.

**Fix.** Whatever is displaced leaves a mark of its own. So the rank of a result that was given up is kept apart from those, and counts only while the index lacks it.
A mark that was saved before the index had the result still outlasts a restart, which errs on the safe side.

**Test.** `tests/peer/test_returned_weights.py`.

**Cost.** None.
