# `to_optuna()` raised TypeError below Optuna 5

**Found by** a model that tested the public interfaces as a user.

**How it showed.** `create_trial` refused `constraints`.

**Cause.** That argument is new.

**Fix.** Without it, the violation goes into the trial's system attributes. That was also tried with Optuna 4.9.

**Test.** `tests/optimize/test_to_optuna.py`, the last.

**Cost.** None.
