"""What `cost_s` buys: a fixed amount of work, so that a result does not depend on the machine's speed.

Time is estimated from a network's design, never measured. The constants were checked on one core of the machine
that docs/flights.md names; elsewhere an evaluation takes longer or shorter, and finds the same.
"""

from typing import NamedTuple

from evoring.pitch.net.design import Design

_STEP_S = 0.35e-3
_LAYER_STEP_S = {"elman": 0.3e-3, "gru": 0.95e-3, "lstm": 1.15e-3}
_WEIGHT_STEP_S = 0.11e-6
_FEATURE_STEP_S = 3e-6
_WINDOW_STEPS = 0.03  # fitting or scoring one window, in training steps


class Effort(NamedTuple):
    cost_s: float

    @property
    def readout_windows(self) -> int:
        return min(512, round(1920 * self.cost_s))

    @property
    def validation_windows(self) -> int:
        return round(2560 * self.cost_s)

    def steps(self, design: Design, validation_windows: int) -> int:
        """How many training steps fit beside the readout and the validation."""
        step_s = _STEP_S + _WEIGHT_STEP_S * design.weight_count + _FEATURE_STEP_S * design.widths[0]
        step_s += sum(_LAYER_STEP_S[layer.cell] for layer in design.layers)
        return max(2, round(self.cost_s / step_s - _WINDOW_STEPS * (self.readout_windows + validation_windows)))
