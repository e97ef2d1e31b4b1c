"""The steering commands, against peers that disagree."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from evoring.cli import control, target
from evoring.model.errors import Unsure
from evoring.model.search import StopRules
from evoring.model.views import Obstacle
from tests.cli.test_words import HEALTHY

OUTDATED = replace(HEALTHY, stop=StopRules(duration_s=10.0))
EXTENDED = replace(HEALTHY, stop=StopRules(duration_s=1000.0))
CUT_OFF = Obstacle("no_majority", "Too few peers.", [1, 2], "Mend the network.")


def ring_of(monkeypatch, **peers):
    """Each peer is (voting, status). The first answers reads, and every one accepts new rules."""
    written = []

    class Client:
        def __init__(self, run, addresses, patience_s=0.0):
            self.run, self.address = run, addresses if isinstance(addresses, str) else addresses[0]
            voting, status = peers[self.address]
            self.this_peer, self.status = lambda: SimpleNamespace(voting=voting), lambda: status
            self.set_stop_rules = written.append

        def __enter__(self):
            return self

        def __exit__(self, *_):
            pass

    for module in (control, target):
        monkeypatch.setattr(module, "Client", Client)
    monkeypatch.setattr(target, "load_run", lambda _: None)
    return target.Target(at=tuple(peers)), written


@pytest.mark.parametrize("behind", [(False, OUTDATED), (True, replace(OUTDATED, obstacles=[CUT_OFF]))])
def test_a_peer_that_missed_an_extension_cannot_undo_it(monkeypatch, behind):
    ring, written = ring_of(monkeypatch, behind=behind, current=(True, EXTENDED))
    control.stop_rules("run.toml", evaluations=5, target=ring)
    assert written == [StopRules(evaluations=5, duration_s=1000.0)]


def test_rules_are_not_changed_through_a_cut_off_peer_alone(monkeypatch):
    ring, written = ring_of(monkeypatch, behind=(True, replace(OUTDATED, obstacles=[CUT_OFF])))
    with pytest.raises(Unsure, match="Mend the network"):
        control.stop_rules("run.toml", evaluations=5, target=ring)
    assert not written
