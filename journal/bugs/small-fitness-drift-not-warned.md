# An export did not see a loss near 1e-9 become 400 times worse

**Found by** a model that tried inputs from public bug reports.

**How it showed** The data changed after the run. The table showed both numbers, and there was no warning.

**Cause** Every difference below 1e-6 passed. That suits pitch's skill, which is one less a ratio, and no loss in small units.

**Fix** The comparison is relative. Only pitch keeps the absolute allowance.

**Test** `tests/results/test_exact_values.py`: `test_a_small_fitness_must_repeat_as_closely_as_a_large_one`.

**Cost** A loss that is zero but for rounding may draw the warning on another kind of processor.
