"""A peer on a narrow link keeps being killed before a copy of its state arrives, and then loses its disk (P2)."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.peer.island_replication.admission import Admission
from evoring.peer.island_replication.replicator import CACHED_INCARNATIONS, Replicator
from evoring.peer.restart.restore import Restart
from evoring.proving.check.facts import Facts
from evoring.proving.check.restarts import FRESH_S, restarts
from evoring.proving.faults import Kill
from tests.peer.fixtures.narrow_uplinks import busy_ring
from tests.peer.watched import watch


def last_outcome_and_work_lost_s(kills, every_s, is_too_stale=False):
    disks = ["intact"] * kills + ["empty"]
    faults = [Kill(at_s=15 + at * every_s, for_s=1, victims=(0,), disk=disk) for at, disk in enumerate(disks)]
    search = IslandSettings(count=1, population=20, founders=20), ArchiveSettings(size=1)
    scenario = busy_ring(*search, *faults, duration_s=faults[-1].at_s + 20, mb_s=1.5)
    run = watch(replace(scenario, settle_s=1), must_pass=not is_too_stale)
    assert not is_too_stale or (run.report.breached == ["P2"] and "in several lives" in run.failure), run.failure
    facts = Facts(run.history)
    _, report, rollbacks = [each for each in restarts(facts) if each[0].peer == 0][-1]
    return report.fields["outcome"], sum(each.process.end - each.since for each in rollbacks)


def test_the_work_that_no_copy_has_is_bounded_across_restarts():
    outcome, lost_s = last_outcome_and_work_lost_s(kills=16, every_s=3)
    assert outcome == "recovered" and lost_s < FRESH_S


def test_holders_keep_an_old_copy_until_a_newer_one_has_arrived_somewhere(monkeypatch):
    monkeypatch.setattr(Restart, "uncopied_commits", lambda _: 0)  # a bug that keeps the link full, and is caught
    monkeypatch.setattr(Admission, "is_proven", True)  # a second one, without which the first does no harm
    assert last_outcome_and_work_lost_s(kills=16, every_s=3, is_too_stale=True)[0] == "recovered"


@pytest.mark.parametrize("has_a_newer_copy", [False, True])
def test_an_owner_lets_a_holder_drop_an_old_version_only_once_a_newer_one_has_a_copy(has_a_newer_copy):
    owner = Mock(_take_from=AsyncMock(return_value=True), _confirmed={2: Mock()} if has_a_newer_copy else {})
    owner._ctx.members.incarnation_of.return_value = CACHED_INCARNATIONS
    assert asyncio.run(Replicator._on_holding(owner, Mock(version=Mock(incarnation=0)), 1)) == has_a_newer_copy
