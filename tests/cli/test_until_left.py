"""`drain --until-left` says that a peer has left only if it has."""

from types import SimpleNamespace

import pytest

from evoring.cli.members import _await_leaving, _members_with_addresses, drain
from evoring.cli.target import Target
from evoring.model.errors import Unsure


def test_a_peer_that_was_retired_in_mid_drain_has_not_left():
    status = SimpleNamespace(members=(0, 1, 2), down=[], retired=[4])
    target = SimpleNamespace(insist=lambda *_: status)
    _await_leaving(None, target, [3])
    with pytest.raises(Unsure, match=r"peer 4\. Keep their folders"):
        _await_leaving(None, target, [3, 4])


def test_it_waits_to_learn_the_address_of_a_member_that_stays():
    looks = [
        [SimpleNamespace(id=0, up=True, http=http), SimpleNamespace(id=3, up=True, http="b:1")]
        for http in (None, "a:1")
    ]
    target = SimpleNamespace(insist=lambda *_: looks.pop(0))
    assert _members_with_addresses(None, target, [3])[0].http == "a:1"


def test_a_peer_that_was_retired_before_is_not_said_to_be_leaving():
    status = SimpleNamespace(members=(0, 1, 2), down=[], retired=[4])
    client = SimpleNamespace(status=lambda member: status, drain=lambda *ids: None)
    target = SimpleNamespace(insist=lambda run_file, action, wait_s: action(client), dir=None)
    with pytest.raises(Unsure, match=r"peer 4\. Keep their folders"):
        drain("search.toml", "4", target=target)


def test_it_can_ask_every_other_member_as_any_may_be_leaving_too(monkeypatch):
    ring = [SimpleNamespace(id=id, up=True, http=f"host{id}:1") for id in range(9)]
    asked = []

    def insist(target, *_):
        asked.extend(target.addresses())
        raise Unsure("enough")

    monkeypatch.setattr("evoring.cli.members._members_with_addresses", lambda *_: ring)
    monkeypatch.setattr(Target, "insist", insist)
    with pytest.raises(Unsure, match="enough"):
        drain("run.toml", "0", until_left=True, target=Target(at=("host0:1",)))
    assert asked == [each.http for each in ring]
