"""The checker catches bugs in the front and the niches. Each scenario passes without its bug."""

import pytest
from msgspec.structs import replace

from evoring.model import elites
from evoring.model.record import Record, Traits
from evoring.model.search import IslandSettings
from evoring.peer.archive.editions import Editions, Shown
from evoring.peer.archive.outbox import Outbox
from evoring.peer.archive.poll import LeaderPoll
from evoring.peer.archive.store import ArchiveStore, Label
from evoring.peer.search.pooled import PooledIslands
from evoring.peer.storage.archive import Retention
from evoring.proving.faults import Kill
from evoring.proving.scenario import RingSettings
from evoring.proving.workload import Shape
from tests.proving.check.fixtures.planted_elites import SPLIT
from tests.proving.check.planted import Bugs

RETURN = replace(
    SPLIT,
    duration_s=12.0,
    settle_s=1.0,
    ring=RingSettings(peers=4),
    search=replace(SPLIT.search, islands=IslandSettings(count=1, population=20)),
    workload=Shape(cost_s=0.3, weights_bytes=40),
    faults=(Kill(at_s=9, victims=(1,), disk="empty"),),
)
bug = Bugs({"split": SPLIT, "return": RETURN})


@bug("P2", "return", "its islands lack it")
def a_pooled_island_is_reported_but_not_loaded(patch):
    patch.setattr(PooledIslands, "resume", lambda *_: None)


@bug("elites", "split", "worse than at")
def each_peer_answers_from_its_own_index(patch):
    async def forward(editions, wishes):
        return editions._state(), Shown()

    patch.setattr(Editions, "_forward", forward)


@bug("elites", "split", "as complete without")
def the_outbox_goes_by_the_floor_alone(patch):
    patch.setattr(Outbox, "_post_if_elite", lambda *_: False)


@bug("elites", "split", "in a calm ring with an incomplete list")
def the_store_goes_by_the_floor_alone(patch):
    patch.setattr(
        ArchiveStore, "is_displaced", lambda store, it: it.retention == Retention.LEADER and it < store._floor
    )


@bug("elites", "split", "in a calm ring with an incomplete list")
def no_list_is_complete(patch):
    patch.setattr(LeaderPoll, "_lacks_elites", lambda *_: True)


@bug("elites", "split", "as complete without")
def a_second_result_of_a_structure_replaces_the_first(patch):
    leads = Label.leads
    patch.setattr(Label, "leads", lambda label, *rule: not label.is_repeat and leads(label, *rule))


@bug("elites", "split", "as complete without")
def the_grid_is_coarser_than_stated(patch):
    patch.setitem(elites.GRID_BITS, 2, 0)


@bug("elites", "split", "breaks a constraint")
def a_violation_is_overlooked(patch):
    patch.setattr(Record, "violation", 0.0)
    patch.setattr(
        elites,
        "pack",
        lambda traits, pack=elites.pack: pack(Traits(traits.objectives, traits.niche, 0.0, traits.is_repeat)),
    )


@pytest.mark.parametrize("name", bug.planted)
def test_a_planted_bug_is_caught(name, monkeypatch):
    bug.assert_caught(name, monkeypatch)
