"""A state's work is counted once, however many sessions have come since."""

import itertools

from evoring.peer.island_replication.manifest import SESSIONS_KEPT, Head, Session, Stamp, VersionVector
from evoring.peer.search.sessions import Sessions
from evoring.proving.faults import Kill, Partition, Terminate
from tests.peer.fixtures.census import made
from tests.peer.fixtures.history_copies import last_nodes
from tests.peer.watched import calm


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
    assert 0 <= (count := uncounted(SESSIONS_KEPT + 2)) < 10, count


def start(number, *versions, made=5):
    """The version that a session saves after it has merged these. Each is a head and its records."""
    sessions, vector = Sessions(number), VersionVector(Session(number, number, made, made, number))
    for head, records in versions:
        vector = sessions.merge(vector.merge(head.stamp.vector), head, records.get(head.sessions))
    records = sessions.saved(vector)
    return Head(Stamp(vector, 0.0, ()), 0, (), (), (), sessions=b"".join(records)), records


def line(*first, length=3 * SESSIONS_KEPT, number=100):
    versions = [start(number, *first)]
    for later in range(number + 1, number + length):
        versions.append(start(later, versions[-1]))
    return versions


def count_of(version):
    return version[0].stamp.vector.evaluations


def test_only_the_work_that_a_long_line_lacks_is_added():
    versions = line(start(1, made=2))
    last, whole, lost_altogether = versions[-1], start(1, made=9), start(2, made=30)
    assert {count_of(start(999, last, old, made=0)) for old in versions} == {count_of(last)}
    for merged in itertools.permutations([last, whole, lost_altogether]):
        assert count_of(found := start(999, *merged, made=0)) == count_of(last) + 7 + 30
        assert count_of(start(1000, found, *merged, made=0)) == count_of(found)


def test_two_long_lines_count_what_they_share_once():
    shared = line()[-1]
    one, other = line(shared, number=200)[-1], line(shared, number=300)[-1]
    assert count_of(start(999, one, other, made=0)) == count_of(one) + count_of(other) - count_of(shared)


def test_nothing_is_counted_twice_after_a_version_without_the_list():
    """As one of an earlier release, or one whose record is damaged."""
    versions = line()
    later = line((versions[-1][0], {}), number=200)[-1]
    assert {count_of(start(999, later, old, made=0)) for old in versions} == {count_of(later)}
