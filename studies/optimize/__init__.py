"""How well `evoring.minimize` searches: its operators alone, and beside Optuna."""
