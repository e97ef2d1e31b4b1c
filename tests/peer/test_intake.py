"""An import keeps exactly as much of the budget as it has yet to submit."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import pytest

from evoring import Result
from evoring.model.record import seal
from evoring.peer.orders import WITHDRAWN, Failed
from evoring.results.fork import intake


@pytest.mark.parametrize(("reserved", "left"), [(True, 2), (False, 3)])
def test_a_reservation_is_released_once_and_only_by_its_own_evaluation(reserved, left, monkeypatch):
    monkeypatch.setattr(intake, "RETRY_S", 0)
    node, record = MagicMock(), seal(bytes(16), b"1", (), Result(1.0))
    node.state.reserved = 3
    node.register.puts_imports_off = False
    node.replicator.until = AsyncMock()
    node.breeder.submit = AsyncMock(side_effect=[Failed(0, WITHDRAWN, "", 0.0), record])
    assert asyncio.run(intake.Intake(node).evaluate(record.id, b"1", reserved=reserved)) is record
    assert node.state.reserved == left
