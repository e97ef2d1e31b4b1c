"""A machine's name may have both kinds of address, and its address may change."""

import socket

import pytest

from evoring.cli import launch
from evoring.launch import addresses
from evoring.launch.supervisor import Supervisor
from tests.ring.fixtures.clusters import init


@pytest.fixture
def names(monkeypatch):
    known, usual = {}, socket.getaddrinfo

    def resolve(host, *rest, **options):
        return [each for ip in known.get(host, [host]) for each in usual(ip, *rest, **options)]

    monkeypatch.setattr(socket, "getaddrinfo", resolve)
    return known


def test_a_name_with_both_kinds_of_address_takes_that_of_the_ring(names, monkeypatch):
    names |= {"node": ["fd00::4", "10.9.0.4"], "seed": ["::1", "127.0.0.1"]}
    monkeypatch.setattr(addresses, "reserve", lambda *_: 0)
    with socket.create_server(("127.0.0.1", 0)) as seed:
        port = seed.getsockname()[1]
        assert addresses.own_address("node", "--host") == "10.9.0.4"
        assert addresses.own_address("node", "--host", [f"[::1]:{port}"]) == "fd00::4"
        assert addresses.own_address("node", "--host", [f"[::1]:{port}", f"seed:{port}"]) == "10.9.0.4"


def test_a_peer_is_started_at_the_address_that_its_name_has_now(names, tmp_path, monkeypatch):
    def start_after_a_move(run, plan, exiting):
        names["localhost"] = ["127.0.0.44"]
        (supervisor := Supervisor(plan, print, print))._start(supervisor._slots)

    monkeypatch.setattr(launch, "_supervise", start_after_a_move)
    monkeypatch.setattr(Supervisor, "_spawn", lambda _, slot, *rest: started.append(slot.where.listen))
    started = []
    launch.launch(init(tmp_path, 1)[1], given=launch.Launching(dir=tmp_path / "ring", host="localhost", evaluators=1))
    assert started == ["127.0.0.44:7000"]
