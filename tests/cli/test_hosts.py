"""`drain --host` and `retire --host` are safe to repeat, and a misspelt name is still refused."""

import pytest

from evoring.cli.members import drain, retire
from evoring.cli.target import Target
from evoring.model.errors import InvalidInput
from tests.web.fakes import FakeApi, make_run, serving


@pytest.mark.parametrize("command", [drain, retire])
def test_a_repeat_names_the_same_peers(tmp_path, monkeypatch, command):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr(Target, "load_run", lambda *_: make_run(4))
    with serving(api := FakeApi(4), make_run(4)) as served:
        for _ in range(2):
            command(host=("10.0.0.2",), target=Target((served.address,)))
            api.members = [each for each in api.members if each.id != 2]
        with pytest.raises(InvalidInput, match="no member is on the host"):
            command(host=("10.0.0.22",), target=Target((served.address,)))
    assert api.calls.count((command.__name__, 2)) == 2
