"""Several objectives, niches and graded constraints, against pymoo, Optuna and pyribs."""
