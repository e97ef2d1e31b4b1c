# Editing an unrelated script stopped every peer of a noisy run

**Found by** a model that tested the fixes to the check of fitness.

**How it showed.** The problem had a key `"plot"`, or a docstring that mentioned `plot.py`. Saving that file made all peers exit, and a newcomer without it never evaluated.

**Cause.** [An earlier fix](machine-with-other-training-script-passes.md) found scripts by patterns in the text, and took the first word of any string for a module.

**Fix.** The source is parsed. A module counts if it is imported or follows `-m`, and a script if a string names it that is no docstring or message.

**Test.** `tests/host/test_unrelated_files.py`.

**Cost.** A module whose name is computed counts only once the evaluator has imported it. A script that is named, or a module that is imported, only in code that never runs still counts.
