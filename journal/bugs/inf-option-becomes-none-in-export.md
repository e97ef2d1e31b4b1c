# An export built the problem with None for inf and nan

**Found by** a model that tried inputs from public bug reports.

**How it showed** With `cap = inf` in the options, `assess` gave a test error of 1,450 for 0.0005, and no warning. A TOML time with a zone reached
some constructors as a `datetime` and others as text.

**Cause** The process that scores an export loads the problem from `export.json`, and JSON writes those numbers as null. Times became text only when
the run file was written.

**Fix** Such options are written as `"inf"` and `"nan"`, and exactly in `options_toml`, from which they are read. Dates and times become text as the
search file is read. An integer of over 64 bits, which cannot be sent to an evaluator, is refused there.

**Test** `tests/results/test_exact_values.py`: the first two.

**Cost** One more key in `export.json`.
