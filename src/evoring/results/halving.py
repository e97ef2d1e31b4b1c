"""The old name of `model.halving`."""

from evoring.model.halving import field_for, measure, successive_halving

__all__ = ["field_for", "measure", "successive_halving"]
