"""The count of evaluations can lack work whose results the ring has."""

from evoring.peer.island_replication.manifest import SESSIONS_KEPT
from evoring.proving.faults import Kill, Partition, Terminate
from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.census import made
from tests.peer.fixtures.history_copies import last_nodes
from tests.peer.watched import calm


@known("a session that its peer no longer lists may have been counted already")
def test_a_state_that_turns_up_after_many_restarts_is_counted():
    def uncounted(restarts):
        back_s = 25 + 6 * restarts
        faults = (
            Partition(at_s=3, for_s=16, victims=(1,)),
            Kill(at_s=17, for_s=3, victims=(1,), disk="empty"),
            Terminate(at_s=25, for_s=2.5, victims=(1,), repeat=restarts, every_s=6),
            Kill(at_s=back_s, for_s=1, victims=(1,), disk="old", old_by_s=back_s - 18),
        )
        run, nodes = last_nodes(calm(5, duration_s=back_s + 25, faults=faults))
        return made(run) - nodes[0].progress.total.evaluations

    assert uncounted(3) < 10  # the kills take a few
    demand((count := uncounted(SESSIONS_KEPT + 2)) < 10, count)
