"""A call that was paid for counts, whatever becomes of its answer."""

import asyncio
import math
import os
import time
from email.utils import formatdate
from types import SimpleNamespace

import msgspec
import pytest

from evoring import Result
from evoring.evaluate import children, problem
from evoring.evaluate.breeders import main, spool
from evoring.model.errors import InvalidInput
from evoring.model.search import ProblemSettings
from evoring.peer.orders import Call


@pytest.mark.parametrize("fault", [{"fitness": math.nan}, {"weights": 3}, {"metrics": {"a": object()}}])
def test_a_refused_result_keeps_its_cost(fault):
    with pytest.raises(InvalidInput) as refusal:
        problem.checked(msgspec.structs.replace(Result(1.0, cost=2.5), **fault), ProblemSettings())
    assert children.cost_of(refusal.value) == 2.5


def test_a_call_that_times_out_counts_at_the_price_of_recent_ones(tmp_path, monkeypatch):
    monkeypatch.setattr(main.Breeders, "_breed", lambda *_: asyncio.Event().wait())
    writer = SimpleNamespace(write=len, drain=lambda: asyncio.sleep(0))
    monkeypatch.setattr(main, "STALLED_S", None)
    asyncio.run(main.Breeders(None, tmp_path, writer)._answer(Call(7, 0, 0, (), (), (), 0.0, price=1.5)))
    assert os.listdir(tmp_path) == ["7"]
    assert spool.answer_of(tmp_path, 7).cost == 1.5


@pytest.mark.parametrize(("header", "rest_s"), [(formatdate(1090, usegmt=True), 90), (formatdate(5), 0), ("soon", 0)])
def test_retry_after_may_be_a_date(monkeypatch, header, rest_s):
    monkeypatch.setattr(time, "time", lambda: 1000)
    error = OSError()
    error.status, error.headers = 429, {"Retry-After": header}
    assert children.rest_s(error) == rest_s
