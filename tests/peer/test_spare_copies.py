"""A copy of islands is spare only while its owner is up, and handed over only while its heirs are (P2)."""

from evoring.peer.membership import peerset
from evoring.peer.membership.placement import ring_order
from evoring.proving.faults import Drain, FullDisk, Kill
from tests.peer.watched import calm, events, evolving, watch

OWNER, *AFTER = ring_order(11)
HOLDERS, STAND_INS = tuple(AFTER[:3]), tuple(AFTER[3:5])


def test_a_drain_passes_on_a_former_stand_ins_copy_if_its_owner_is_down():
    faults = (
        Kill(at_s=2, for_s=5, victims=HOLDERS[:2]),
        Kill(at_s=20, for_s=35, victims=(OWNER,), disk="empty"),
        Kill(at_s=20, for_s=2, victims=HOLDERS, disk="empty"),
        Drain(at_s=30, victims=STAND_INS),
    )
    run = watch(calm(11, duration_s=62, faults=faults))
    assert len(events(run, "left")) == 2
    assert events(run, "restart", OWNER)[-1].fields["outcome"] == "recovered"


def test_a_copy_on_a_peer_that_has_died_since_does_not_count_as_handed_over():
    """The holder has passed the state on to two others, and one of them is up. Nobody else can store it."""
    answers = set()

    def look(stage, machines):
        if 28 < stage.now() < 32:
            node = evolving(machines)[HOLDERS[0]]
            held, node.snapshots.manifests = node.snapshots.manifests, {OWNER: node.snapshots.manifests[OWNER]}
            for heirs in (AFTER[2:3], AFTER[2:]):
                answers.add((len(heirs), node.replica.has_handed_over(peerset.of(heirs))))
            node.snapshots.manifests = held

    faults = Kill(at_s=2, for_s=33, victims=(OWNER,)), Kill(at_s=17, for_s=18, victims=(HOLDERS[1],))
    full = FullDisk(at_s=17, for_s=18, victims=tuple(AFTER[3:]))
    watch(calm(11, duration_s=36, faults=(*faults, full)), look, every_s=0.37)
    assert {count for count, has_handed_over in answers if has_handed_over} == {1}
