"""What `cost_s` buys: a fixed amount of work, so that a result does not depend on the machine's speed.

Time is estimated from a network's design, never measured. The constants were checked on one core with AVX-512;
elsewhere an evaluation takes longer or shorter, and finds the same.
"""

from typing import NamedTuple

from evoring.pitch.net.design import Design

MOST_S = 2.0
# A usual network gains nothing after about 50 passes over the training flights (journal/overfitting.md).
_ENOUGH_S_A_ROW, _LEAST_ENOUGH_S = 16e-6, 0.05
_STEPS_FOR_READOUT = 300
_STEP_S = 5e-6
_WEIGHT_STEP_S = 30e-9
_FEATURE_STEP_S = 0.3e-6
_UNIT_STEP_S = 0.8e-6
_WINDOW_S, _WINDOW_STEPS = 0.6e-6, 0.026  # running one window takes both
_PRODUCT_S = 0.55e-9  # for each pair of the readout's signals, in a window that it is fitted to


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

    def enough_s(self, training_rows: int) -> float:
        return min(self.most_s, max(_LEAST_ENOUGH_S, round(_ENOUGH_S_A_ROW * training_rows, 2)))

    @property
    def validation_windows(self) -> int:
        """The same for every structure. It is part of what a fitness means, so it must not change between versions."""
        return round(2560 * self.usual_s)

    def plan(self, design: Design, effort_s: float | None, validation_windows: int) -> Plan:
        """How much training fits beside the validation."""
        effort_s = min(effort_s or self.usual_s, self.most_s)
        step_s = _STEP_S + _WEIGHT_STEP_S * design.weight_count + _FEATURE_STEP_S * design.widths[0]
        step_s += _UNIT_STEP_S * sum(design.widths[1:])
        window_s = _WINDOW_S + _WINDOW_STEPS * step_s
        left_s = effort_s - window_s * validation_windows
        if left_s >= _STEPS_FOR_READOUT * step_s and design.layers:
            return Plan(round(left_s / step_s), 0)
        readout_windows = min(512, max(96, round(1920 * effort_s)))
        left_s -= readout_windows * (window_s + _PRODUCT_S * sum(design.widths) ** 2)
        return Plan(max(2, round(left_s / step_s)), readout_windows)
