"""Any finite number is a fitness, though the sum of two may be none."""

import sys

import pytest

from evoring.model.halving import Arm, successive_halving

LARGEST = sys.float_info.max


@pytest.mark.parametrize("sign", [1, -1])
def test_scores_near_the_largest_float_are_ranked(sign):
    arms = successive_halving(4, 16, lambda indices: [sign * 1e308 + index * 1e307 for index in indices])
    assert [(arm.index, arm.mean) for arm in arms] == [(each, sign * 1e308 + each * 1e307) for each in (3, 2, 1, 0)]


def test_the_widest_spread_has_a_standard_error():
    arm = Arm(0, [LARGEST, -LARGEST] * 2)
    assert arm.mean == 0 and arm.standard_error == pytest.approx(LARGEST / 3**0.5)
