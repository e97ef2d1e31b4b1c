"""Seed 440700006: journal/bugs/spare-copy-passes-for-a-leak.md."""

import pytest
from msgspec.structs import replace

from evoring.proving.generate import LAB_CHURN, generate
from tests.peer.watched import watch


@pytest.mark.parametrize("offset", range(6))
def test_no_large_weights_are_lost_or_leaked_after_many_disks_were_full(offset):
    scenario = generate(440700006, 1, 40, LAB_CHURN)
    watch(replace(scenario, seed=scenario.seed + offset))
