"""An import keeps exactly as much of the budget as it has yet to submit."""

import asyncio
from contextlib import nullcontext
from unittest.mock import AsyncMock, MagicMock

import pytest

from evoring import Result
from evoring.model.errors import Unsure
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
    node.records.verdict = AsyncMock(side_effect=lambda record: record)
    assert asyncio.run(intake.Intake(node).evaluate(record.id, b"1", reserved=reserved)) is record
    assert node.state.reserved == left


@pytest.mark.parametrize(("alive", "sent_to", "kept"), [({1, 2, 3}, [2, 3], 0), ({1, 2}, [2], 1), (set(), [], 1)])
def test_an_old_file_of_the_history_is_imported_only_with_two_copies(alive, sent_to, kept, monkeypatch):
    monkeypatch.setattr(intake, "size_of", lambda *_: 1, raising=False)
    node = MagicMock()
    node.register.puts_imports_off, node.replicator.until = False, AsyncMock()
    node.ctx.me, node.ctx.config.staying, node.ctx.members.is_alive = 0, [0, 1, 2, 3], alive.__contains__
    node.ctx.members.owner_of.return_value, node.history.holders.return_value = 2, [2, 3]
    node.ctx.rpc.call, node.ctx.history.keep = AsyncMock(return_value=True), AsyncMock(return_value=1)
    with nullcontext() if alive else pytest.raises(Unsure):
        asyncio.run(intake.Intake(node).add_history("7-1.rows", b"rows"))
    assert [each.args[0] for each in node.ctx.rpc.call.call_args_list] == sent_to
    assert node.ctx.history.keep.call_count == kept
