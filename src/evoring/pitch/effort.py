"""What `cost_s` buys: a fixed amount of work, so that a result does not depend on the machine's speed.

Time is estimated from a network's design, never measured. The constants were checked on one core of one machine;
elsewhere an evaluation takes longer or shorter, and finds the same.
"""

from typing import NamedTuple

from evoring.pitch.net.design import Design

MOST_S = 2.0
_STEPS_FOR_READOUT = 300
_STEP_S = 0.35e-3
_LAYER_STEP_S = {"elman": 0.3e-3, "gru": 0.95e-3, "lstm": 1.15e-3}
_WEIGHT_STEP_S = 0.11e-6
_FEATURE_STEP_S = 3e-6
_WINDOW_STEPS = 0.03  # fitting or scoring one window, in training steps


class Plan(NamedTuple):
    steps: int
    readout_windows: int  # for ridge regression; 0: there are enough steps to train the readout better


class Effort(NamedTuple):
    """A structure asks for an `effort_s`, and gets it up to `cost_s`. One that names none gets the usual."""

    cost_s: float | None

    @property
    def usual_s(self) -> float:
        return self.cost_s or 0.05

    @property
    def most_s(self) -> float:
        return self.cost_s or MOST_S

    @property
    def validation_windows(self) -> int:
        """The same for every structure. It is part of what a fitness means, so it must not change between versions."""
        return round(2560 * self.usual_s)

    def plan(self, design: Design, effort_s: float | None, validation_windows: int) -> Plan:
        """How much training fits beside the validation."""
        effort_s = min(effort_s or self.usual_s, self.most_s)
        step_s = _STEP_S + _WEIGHT_STEP_S * design.weight_count + _FEATURE_STEP_S * design.widths[0]
        step_s += sum(_LAYER_STEP_S[layer.cell] for layer in design.layers)
        steps = effort_s / step_s - _WINDOW_STEPS * validation_windows
        if steps >= _STEPS_FOR_READOUT and design.layers:
            return Plan(round(steps), 0)
        readout_windows = min(512, max(96, round(1920 * effort_s)))
        return Plan(max(2, round(steps - _WINDOW_STEPS * readout_windows)), readout_windows)
