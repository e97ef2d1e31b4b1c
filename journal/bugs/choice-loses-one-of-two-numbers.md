# A choice between an `Int` and a `Float` lost 1 or 1.0

**Found by** a model that tested calls of `minimize`.

**How it showed.** `Choice([Int(1, 4), Float(0.25, 1, step=0.25)])` evaluated only one of the two, even if both were `points`.

**Cause.** Ids take 1.0 for 1, and only constants got labels that tell them apart.

**Fix.** A number that another option would claim with the other type gets a label too. No other id changes.
A model that tested the upgrade then found a stored 1.0 of an earlier release given as 1, since a number now gets the type of its parameter. So a structure without a label goes to the option whose types it has.

**Test.** `tests/optimize/test_nothing_mixed_up.py`.

**Cost.** One more look-up for each whole number that a choice decodes.

**What is left.** Options that are dicts or lists, and differ only in such a number's type, still share an id (`tests/known_issues/test_unconfirmed_scores.py`).
