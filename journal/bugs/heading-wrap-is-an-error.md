# A heading that passed north counted as an error of 360 degrees

**Found by** a model that tried the product as a user.

**How it showed.** For a heading that never moved by 6 degrees in a row, the squared error of predicting no change was far above 36. The passes of north decided every fitness.

**Cause.** Changes were plain differences.

**Fix.** A target that fits into one turn, and whose leaps of over half a turn are small steps the other way, has a *period* (`pitch/angles.py`). Training, scores, `predict` and the ONNX graph take its differences the shorter way. The period is stored in each network. The option `reader` keeps the earlier rules for runs that have begun, as their scores would otherwise be of two functions.

**Test.** `tests/pitch/test_angles_and_sections.py`, in degrees and radians, from 0 and from minus half a turn.

**Rejected by reasoning.** Unwrapping the column as it is read needs one line. But its level then grows without bound, and an exported network would need its callers to unwrap too.
