"""The scenarios, by name. Importing a module registers its own."""

import importlib
import pkgutil

from blackbox.scenarios.registry import SCENARIOS

__all__ = ["SCENARIOS"]

for module in pkgutil.iter_modules(__path__):
    importlib.import_module(f"{__name__}.{module.name}")
