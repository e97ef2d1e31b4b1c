"""The scenarios, by name. Importing a module registers its own."""

from blackbox.scenarios import crashes, disks, load, membership, mixed, network
from blackbox.scenarios.registry import SCENARIOS

__all__ = ["SCENARIOS", "crashes", "disks", "load", "membership", "mixed", "network"]
