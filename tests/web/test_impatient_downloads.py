"""A read goes on in the ring when its client hangs up, so it must go on counting against the bound on downloads."""

import asyncio
import threading

import pytest

from evoring.web import limits
from tests.web.fakes import read_answer
from tests.web.fixtures.limits import get, wait_until


@pytest.mark.parametrize(("method", "path"), [("weights", "/{id}/weights"), ("full_page", "?full=true")])
def test_a_client_that_hangs_up_frees_its_slot_only_when_the_read_has_ended(served, monkeypatch, method, path):
    monkeypatch.setattr(limits, "TURN_WAIT_S", 60)
    usual, begun, may_end = getattr(served.api, method), [], threading.Event()

    async def slow(*arguments):
        begun.append(arguments)
        while not may_end.is_set():
            await asyncio.sleep(0.01)
        return await usual(*arguments)

    setattr(served.api, method, slow)
    request = get(served, f"/v1/candidates{path.format(id=next(iter(served.api.entries)))}".encode())
    for count in range(limits.DOWNLOADS_IN_FLIGHT):
        with served.connect() as impatient:
            impatient.sendall(request)
            wait_until(lambda count=count: len(begun) > count)
    with served.connect() as patient:
        patient.sendall(request)
        assert all(served.ask("GET", "/v1/best")[0] == 200 for _ in range(20))
        assert len(begun) == limits.DOWNLOADS_IN_FLIGHT
        may_end.set()
        assert read_answer(patient)[0] == 200
