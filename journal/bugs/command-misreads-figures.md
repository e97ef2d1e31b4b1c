# `Command` read another number than the figure

**Found by** a model that tested the clients, and by one that used the manual alone.

**How it showed.** A `;` in a quoted cell turned 2.39 into 0.39, and a decimal comma between tabs 0,25 into 0. A column came from another table. `top-5 error`, `ΔCd` and a nested JSON key overruled the label, and a coloured last line was passed over. The manual's own OpenFOAM file could not be read, and its `column = 4` was not the lift.

**Cause.** Patterns stood in for parsers, and took the first reading that fitted.

**Fix.** [A new reader](../reading-results.md), which refuses where two readings differ. A `pattern` may not cut a number short.

**Test.** `tests/optimize/test_results_of_programs.py`.

**Cost.** Some output that was read by luck is now refused, such as `val loss` after `train loss` under the label `loss`. A table is read row by row.
