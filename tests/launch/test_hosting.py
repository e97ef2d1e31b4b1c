from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from evoring.launch import hosting
from evoring.launch.folder import RingFolder
from evoring.launch.hosting import Hosting, Listening
from evoring.model.errors import InvalidInput
from evoring.model.search import Contacts, StopRules
from evoring.model.views import Ranked, Recovery


@pytest.mark.parametrize(("margin", "remedy"), [(0, "retire"), (-1, "recover")])
@pytest.mark.parametrize(
    "ending",
    [
        {"stop_reason": "the run has lasted its 25 s"},
        {"stop": StopRules(evaluations_without_improvement=5)},
        {"stop": StopRules(evaluations_per_peer=5)},
        {"stop": StopRules(target_fitness=5)},
        {"obstacles": [SimpleNamespace(kind="down", message="Peers are down. The rest find no new structure.")]},
        {"wanted": StopRules(evaluations=5)},  # the ring lacks the majority to take these
        {"wanted": StopRules(duration_s=5)},
    ],
)
def test_an_absent_member_is_waited_for_and_the_remedy_is_named(tmp_path, monkeypatch, margin, remedy, ending):
    clock, said = SimpleNamespace(), []
    monkeypatch.setattr(hosting, "time", clock)
    monkeypatch.setattr(hosting, "id_in", lambda data: 0)
    (tmp_path / "peer-0").mkdir()
    client = Mock(**{"ring.return_value.members": [], "recover.return_value": Recovery([1], [0], True)})
    client.run.problem.sign, client.this_peer().evaluations = 1, 5
    client.islands().islands = [[Ranked("", 5)]]
    host = Hosting(RingFolder(tmp_path), Listening(is_open=True), said.append)

    def commands_at(seconds, wanted=None, **news):
        clock.monotonic = lambda: seconds
        fields = {"epoch": 1, "state": "running", "stop_reason": None, "obstacles": [], "absent": [1], "margin": margin}
        fields |= {"evaluations_since_improvement": 5, "stop": StopRules(6, 6, 6, 6, 6)}
        fields |= {"peers": 3, "evaluations": 5, "elapsed_s": 5, "winner": None, "cost": 0}
        host.look(client, SimpleNamespace(**fields | news), *[wanted] * bool(wanted))
        return [name for name, _, _ in client.method_calls if name in ("retire", "recover")]

    assert commands_at(0) == [] and not any("waiting" in each for each in said)
    assert commands_at(1001, **ending) == commands_at(100_000, **ending) == []
    assert sum(f"evoring {remedy} " in each for each in said) == 1


def test_a_wrong_address_or_invitation_is_refused(tmp_path):
    (notes := tmp_path / "notes").write_text("mine")
    for listen, file, reason in [
        ("0.0.0.0:7000", None, "others reach this machine"),
        ("7000", None, "HOST:PORT"),
        (None, "new", "needs `listen`"),
        ("127.0.0.1:7000", notes, "is no invitation"),
        ("127.0.0.1:7000", tmp_path / "no/file", "missing"),
    ]:
        with pytest.raises(InvalidInput, match=reason):
            Listening.of(listen, file, 0, 0)


def test_a_member_that_is_admitted_before_it_is_heard_is_noted_at_the_next_look(tmp_path):
    host = Hosting(folder := RingFolder(tmp_path), Listening(is_open=True), print)
    for address in (None, "10.0.0.8:7000"):
        member = SimpleNamespace(id=1, up=bool(address), address=address, http=address)
        host.look(Mock(**{"ring.return_value.members": [member]}), SimpleNamespace(epoch=1, absent=[]))
    assert folder.contacts().peers == ("10.0.0.8:7000",)


@pytest.mark.parametrize("address", [None, "10.0.0.8:7000"])
def test_a_member_that_is_down_keeps_its_addresses_until_it_is_no_member(tmp_path, address):
    (folder := RingFolder(tmp_path)).note_contacts(known := Contacts(("10.0.0.8:7000",), ("10.0.0.8:8000",)))
    host = Hosting(folder, Listening(is_open=True), print)
    down = SimpleNamespace(id=1, up=False, address=address, http=None)
    host.look(Mock(**{"ring.return_value.members": [down]}), SimpleNamespace(epoch=1, absent=[]))
    assert folder.contacts() == known
    host.look(Mock(**{"ring.return_value.members": []}), SimpleNamespace(epoch=2, absent=[]))
    assert folder.contacts() == Contacts()
