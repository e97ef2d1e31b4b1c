"""A former member is credited with the work of each of its sessions, once, whichever disks and copies show it."""

import itertools

import pytest

from evoring.peer.membership.totals import SESSIONS_LISTED, Account, FormerTotals, Totals
from evoring.peer.search.tallies import account_in
from evoring.proving.faults import Drain, Partition, Retire, Terminate
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.peer.fixtures.history_copies import SMALL, last_nodes
from tests.peer.fixtures.merged_counts import fail, process
from tests.peer.watched import calm, events

ON_AN_OLD_DISK = (
    Terminate(at_s=20, for_s=5, victims=(3,), disk="old", old_by_s=15),
    Partition(at_s=24, for_s=16, victims=(3,)),
    Retire(at_s=30, victims=(3,)),
)


@pytest.mark.parametrize("later", [(), (Drain(at_s=35, victims=(4,)),)], ids=["at once", "after another removal"])
def test_what_a_retired_peer_made_on_an_old_disk_is_added_to_its_count(later):
    shape = Shape(cost_s=0.3, weights_bytes=100, failure_share=0.2)
    run, nodes = last_nodes(calm(6, SMALL, workload=shape, duration_s=60, faults=(*ON_AN_OLD_DISK, *later)))
    made = run.history.all(Evaluation)
    assert events(run, "removed", 3) and sum(25 < each.end - run.zero_s < 40 for each in made if each.peer == 3) > 20
    counts = {(node.progress.total.evaluations, node.progress.total.failures) for node in nodes.values()}
    assert counts == {(len(made), sum(each.fitness is None for each in made))}


def account(version):
    return account_in(version.manifest.head)


@pytest.mark.parametrize("restarts", [1, 40])
def test_accounts_add_up_in_any_order(restarts):
    first = process(1)
    backup, version = fail(first, 3), fail(first, 7)
    for session in range(2, 2 + restarts):
        version = fail(process(session, version), 1)
    restored = fail(process(100, backup), 5)
    accounts = Account(account(version).totals), account(backup), account(version), account(restored)
    failures = 10 + restarts + 5
    for order in itertools.permutations(accounts):
        former = FormerTotals().credited({}, [0])
        for each in order * 2:
            former = former.credited({0: each})
        assert former.total == Totals(2 * failures, failures, failures, failures)
        assert not any(former.news_in({0: each}) for each in accounts)


def test_the_config_lists_a_bounded_number_of_sessions_and_keeps_every_count():
    version = fail(process(1), 1)
    for session in range(2, 11):
        version = fail(process(session, version), 1)
    known = dict.fromkeys(range(300), account(version))
    former = FormerTotals().credited(known, known)
    assert SESSIONS_LISTED - 10 < sum(len(each.sessions or ()) for _, each in former.listed) <= SESSIONS_LISTED
    assert former.listed[-1][1].sessions and former.total.failures == 3000 and not former.news_in(known)
