# The documented ONNX recipe used other windows than predict

**Found by** a model that tried inputs from public bug reports.

**How it showed** Ten seconds ahead on one real flight, the two differed by 0.02 degrees in the median and 1.8 at most. Their errors were within 2%.

**Cause** A network starts each window with no memory. `predict` and the test figures begin one every 52 rows, and the recipe, applied to each row,
began one at each.

**Fix** The recipe cuts the same windows as `predict`, and the page says why that matters. For the last row of a log both ways agree.

**Test** `tests/pitch/test_recipe.py` runs the page's code, and compares every row.

**Cost** None.

**Tried and failed** By reasoning: a window for each row in `predict`. It is 52 times the work, and changes the predictions and test figures of
released exports.
