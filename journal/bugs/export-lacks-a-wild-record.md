# `export --dir` lacked a wild record that was being evaluated again at Ctrl-C

**Found by** a model that worked on the code.

**How it showed.** `evoring.load` gave the loss 0, and the export began with 1.0 and said nothing.

**Cause.** Until its check ends, such a record is only in the spool. The [fix for `load`](ctrl-c-leaves-out-the-best.md) read that in `optimize`, which the commands do not use.

**Fix.** Both use `with_held_records` (`results/held.py`), as does `reevaluate`. The export lists the record first, says why it is unconfirmed, and calls no rank exact.

**Test.** `tests/optimize/test_held_export.py`.

**Cost.** None.

The first fix took every spool that was in doubt. A model that tested it had a machine go wrong, die during its check and be retired: its false record then headed the export of the finished run. Only members that are not done count now.
