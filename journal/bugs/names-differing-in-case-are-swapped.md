# Columns Q and q were told apart by position

**Found by** a model that tried inputs from public bug reports.

**How it showed** `channels = ["Pitch", "q"]` trained on `Q` (skill 0.13, where `q` gives 0.96), while the ONNX recipe and a log in the other order
read `q`.

**Cause** Names match whatever their case, so the second was renamed `q (2)`.

**Fix** Both columns are unusable, with the cause and the remedy. `channels`, `time`, `where` and `predict` refuse a log in which they would need one.
Columns of exactly one name are still taken in order, and that is now stated.

**Test** `tests/pitch/test_misreadings.py`: `test_names_that_differ_only_in_case_are_not_guessed_at`.

**Cost** One of the two must be renamed before either is used. A run of an earlier release on such logs is refused, with the cause.

**Tried and failed** By reasoning: matching such names exactly. A later log that has only `Q` would still be read as `q`.
