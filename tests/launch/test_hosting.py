from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from evoring.launch import hosting
from evoring.launch.folder import RingFolder
from evoring.launch.hosting import Hosting, Listening
from evoring.model.errors import InvalidInput
from evoring.model.views import Recovery


@pytest.mark.parametrize(("margin", "remedy"), [(0, "retire"), (-1, "recover")])
def test_an_absent_member_is_given_up_only_at_the_finish_and_after_a_wait(tmp_path, monkeypatch, margin, remedy):
    clock, said = SimpleNamespace(), []
    monkeypatch.setattr(hosting, "time", clock)
    monkeypatch.setattr(hosting, "id_in", lambda data: 0)
    (tmp_path / "peer-0").mkdir()
    client = Mock(**{"ring.return_value.members": [], "recover.return_value": Recovery([1], [0], True)})
    host = Hosting(RingFolder(tmp_path), Listening(is_open=True), said.append)

    def commands_at(seconds, not_done):
        clock.monotonic = lambda: seconds
        fields = {"epoch": 1, "state": "running", "stop_reason": None, "obstacles": [], "absent": [1], "margin": margin}
        host.look(client, SimpleNamespace(**fields, not_done=not_done))
        return [name for name, _, _ in client.method_calls if name != "ring"]

    assert commands_at(0, [0, 1]) == commands_at(1000, [0, 1]) == commands_at(1001, [1]) == commands_at(1060, [1]) == []
    assert commands_at(1062, [1]) == [remedy]
    assert "gave up" in said[-1]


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
