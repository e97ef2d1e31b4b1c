"""The simulator: real peers on a virtual clock, network, disk and evaluator.

`world` runs a scenario. A `machine` is the place of one peer id, where a `process` comes and goes; `loop`, `network`,
`disk` and `evaluator` are what that process runs on. `timeline` tells a run in words.
"""

from evoring.proving.sim.world import Simulation, simulate

__all__ = ["Simulation", "simulate"]
