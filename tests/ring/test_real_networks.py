"""A machine's address may change, its port may be closed, and UDP may not pass."""

import pytest

from evoring.client import Client
from tests.ring.fixtures.other_machine import HERE, MOVED, THERE, there  # noqa: F401
from tests.ring.harness import until, write_search

# ruff: noqa: F811

UNDIALLED, NO_UDP = "other machines cannot dial this one at", "UDP is blocked"


@pytest.fixture
def first(tmp_path, launch, there, request):
    peers = getattr(request, "param", 1)
    options = "--peers", peers, "--listen", f"{HERE}:7000", "--invitation", tmp_path / "invitation.toml"
    launcher = launch("run", write_search(tmp_path / "project"), *options, dir=tmp_path / "first")
    until((tmp_path / "invitation.toml").exists, "the invitation")
    return launcher


def joiner(there, tmp_path, *options):
    return there.launch("join", tmp_path / "invitation.toml", "--evaluators", 1, *options, dir=tmp_path / "second")


def up(first):
    return {each.id: each.address for each in first.ask(0, Client.ring).members if each.up}


@pytest.mark.parametrize("options", [(), ("--host", THERE, "--leave-on-exit")])
def test_a_machine_whose_address_changes_comes_back_as_the_same_member(first, there, tmp_path, options):
    second = joiner(there, tmp_path, *options)
    until(lambda: up(first).get(1) == f"{THERE}:7000" and second.events("m0", "started"), "the join")
    there.ip(f"address del {THERE}/24 dev eth0", f"address add {MOVED}/24 dev eth0")
    until(lambda: up(first) == {0: f"{HERE}:7000", 1: f"{MOVED}:7000"}, "the move")
    assert f"address is now {MOVED}" in second.output
    assert until(lambda: second.events("m0", "restart")[1:], "the report")[0]["outcome"] == "resumed"
    assert UNDIALLED not in second.output + first.output and NO_UDP not in second.output + first.output


@pytest.mark.parametrize(
    ("rule", "told", "untold"), [("udp sport 7000", NO_UDP, UNDIALLED), ("tcp sport 7000", UNDIALLED, NO_UDP)]
)
def test_a_newcomer_is_told_what_its_firewall_blocks(first, there, tmp_path, rule, told, untold):
    there.ip(f"rule add to {HERE} ipproto {rule} blackhole")
    second = joiner(there, tmp_path)
    until(lambda: told in second.output, "the warning")
    there.ip(f"rule del to {HERE} ipproto {rule} blackhole")
    until(lambda: len(up(first)) == 2, "the join")
    assert second.output.count(told) == 1 and untold not in second.output


def test_a_member_is_told_when_udp_stops_passing(first, there, tmp_path):
    second = joiner(there, tmp_path)
    until(lambda: second.events("m0", "started"), "the join")
    there.ip(f"rule add to {HERE} ipproto udp sport 7000 blackhole")
    until(lambda: NO_UDP in second.output, "the warning")


@pytest.mark.parametrize("first", [2], indirect=True)
def test_so_is_one_of_three_that_has_been_dialled_before(first, there, tmp_path):
    second = joiner(there, tmp_path)
    second.await_evaluations("m0", 160)  # they take 8 s, and its first round of probes 6
    there.ip(f"rule add to {HERE} ipproto udp sport 7000 blackhole")
    until(lambda: NO_UDP in second.output, "the warning")
