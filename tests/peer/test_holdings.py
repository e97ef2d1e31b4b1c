"""Which leaders of its index a peer says that it holds."""

from types import SimpleNamespace

import pytest

from evoring.model import elites
from evoring.model.record import Traits
from evoring.peer.archive.holdings import Holdings
from evoring.peer.storage.archive import Retention
from evoring.peer.storage.leaders import LOWEST, Label


@pytest.mark.parametrize("has_the_repeat", [True, False])
def test_a_leader_is_still_held_when_a_better_result_of_its_structure_has_made_it_a_repeat(has_the_repeat):
    old, new = (Label(n, bytes(16), 4096, Retention.LEADER, elites.pack(Traits((n, -n)))) for n in (1.0, 2.0))
    stored = {each.id: each for each in [new, *[old.as_repeat()] * has_the_repeat]}
    archive = SimpleNamespace(
        listeners=[], label=stored.get, follow_the_elites=list, follow_the_name=bool, settled=list
    )
    index = SimpleNamespace(listeners=[], labels=[old], is_held=bytearray(b"1"), get={old.id: old}.get)
    index.is_news = index.would_keep = lambda label: True
    holdings = Holdings(index, archive)
    for id in stored:
        archive.listeners[0](id)
    assert holdings.compare(LOWEST)[0] == has_the_repeat
