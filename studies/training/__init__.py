"""Long evaluations: `requeue` for checkpoints and notice, `against_optuna` for pruning and small budgets."""
