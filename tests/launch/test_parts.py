import socket
from contextlib import ExitStack

import pytest
from hypothesis import given
from hypothesis import strategies as st

from evoring.launch.addresses import reserve
from evoring.launch.output import Output
from evoring.launch.retry import Backoff, Refusals
from evoring.launch.share import even_share, parse_ids, spell_ids
from evoring.model.errors import InvalidInput


@given(st.integers(1, 700), st.integers(1, 700))
def test_even_shares_cover_every_id_once(a, b):
    machines, peers = sorted((a, b))
    shares = [even_share(machine, machines, peers) for machine in range(machines)]
    assert [peer for share in shares for peer in share] == list(range(peers))
    assert max(map(len, shares)) - min(map(len, shares)) <= 1


@given(st.sets(st.integers(0, 40), min_size=1))
def test_ids_are_read_as_they_are_spelled(ids):
    assert parse_ids(spell_ids(list(ids)), 41, open_length=0) == sorted(ids)


def test_an_open_range_takes_one_id_for_each_core_up_to_the_last():
    assert parse_ids("8-", 600, open_length=4) == [8, 9, 10, 11]
    assert parse_ids("598-", 600, open_length=4) == [598, 599]


@pytest.mark.parametrize("text", ["", "a", "3-1", "600", "0-600", "-1", "1,,2", "600-", "9" * 5000])
def test_wrong_ids_are_refused(text):
    with pytest.raises(InvalidInput):
        parse_ids(text, 600, open_length=4)


@pytest.mark.parametrize(
    ("events", "has_finished"),
    [("", False), ("started finished", True), ("finished continued", False), ("finished started", False)],
)
def test_a_finish_does_not_count_once_the_run_has_gone_on(tmp_path, events, has_finished):
    (tmp_path / "events").write_text("".join(f'{{"event":"{name}"}}\n' for name in events.split()))
    assert Output(tmp_path / "log", tmp_path / "events").saw_finish() == has_finished


@pytest.mark.parametrize(("before", "times"), [("fitness_checking", 1), ("fitness_checking fitness_verified", 0)])
def test_a_machine_says_once_why_its_first_evaluation_fails(tmp_path, before, times):
    output, names = Output(tmp_path / "log", tmp_path / "events"), (*before.split(), *["evaluation_failed"] * 3)
    (tmp_path / "events").write_text("".join(f'{{"time":1,"event":"{name}","error":"no solver"}}\n' for name in names))
    assert [each.endswith(": no solver") for each in output.look(with_milestones=True)] == [True] * times


def test_pauses_double_to_a_minute_and_are_forgotten_once_a_peer_has_settled():
    backoff = Backoff()
    assert [backoff.after(1.0) for _ in range(11)] == [0, 0.25, 0.5, 1, 2, 4, 8, 16, 32, 60, 60]
    assert [backoff.after(100.0), backoff.after(1.0)] == [0, 0.25]


def test_only_a_peer_that_has_always_refused_is_given_up():
    new, proven = Refusals(10), Refusals(10)
    proven.clear()
    verdicts = []
    for now in (100, 101, 109, 111):
        for refusals in (new, proven):
            refusals.add("no data", now)
        verdicts.append((new.is_hopeless(), proven.is_hopeless()))
    assert verdicts == [(False, False)] * 3 + [(True, False)]


def test_a_reserved_port_is_open_to_its_peer_and_is_left_once_another_has_it():
    with ExitStack() as held:
        port = reserve("127.0.0.1", 0, held)
        with socket.socket() as intruder, pytest.raises(OSError, match="in use"):
            intruder.bind(("127.0.0.1", port))
        with socket.socket() as keeper:  # so that no other test is given the port meanwhile
            keeper.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            keeper.bind(("127.0.0.1", port))
            with socket.create_server(("127.0.0.1", port)):
                held.close()
                assert reserve("127.0.0.1", port, held) != port
            assert reserve("127.0.0.1", port, held) == port


def test_a_resumed_ring_does_not_get_its_last_port_while_another_holds_it_for_a_peer(held):
    port = reserve("127.0.0.1", 0, held)
    with ExitStack() as resumed:
        assert reserve("127.0.0.1", port, resumed) != port
