"""Downloads that take long hold up no other answer, and one that finds no slot is refused in time."""

import asyncio

from evoring.model.candidate import Result
from evoring.model.record import Bundle, seal
from evoring.web import limits
from tests.web.fixtures.limits import connect, get, wait_until  # noqa: F401


def test_streams_of_large_weights_leave_room_for_small_ones(served, connect, monkeypatch):  # noqa: F811
    monkeypatch.setattr(limits, "TURN_WAIT_S", 60)
    path, begun = f"/v1/candidates/{next(iter(served.api.entries))}/weights", []

    async def part_of(*arguments):
        begun.append(arguments)
        await asyncio.sleep(60)

    served.api.part_of = part_of
    served.api.blob = seal(bytes(16), b"1", (), Result(1.0), bundle=Bundle(bytes(32), 10**8, is_folder=False))
    for _ in range(limits.STREAMS_IN_FLIGHT):
        connect().sendall(get(served, path.encode()))
    wait_until(lambda: len(begun) == limits.STREAMS_IN_FLIGHT)
    monkeypatch.setattr(limits, "SLOT_WAIT_S", 0.1)
    assert served.ask("GET", path)[0] == 503
    served.api.blob = b"small"
    assert served.ask("GET", path) == (200, b"small")
