"""A kill may take the line in which a peer logs a decision. The ring is judged by that config all the same."""

import pytest
from msgspec.structs import replace

from evoring.proving.check import check
from evoring.proving.check.epochs import decided_in
from evoring.proving.drill.logs import collect, unwritten_decisions
from evoring.proving.drill.outside import OutsideFaults
from evoring.proving.faults import Kill
from evoring.proving.history import Event, Exit, History, Launch
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.watched import calm, events, watch
from tests.proving.drill.fixtures.logs import plan, write_log


@pytest.fixture(scope="module")
def run():
    just_after_the_start = Kill(at_s=0.2, for_s=2, victims=(3,), disk="empty")
    return watch(calm(4, SMALL, warm_up=0, duration_s=10, faults=(just_after_the_start,)))


@pytest.mark.parametrize("epoch", [1, 2])
def test_a_witness_makes_up_for_the_line(run, epoch):
    lost = events(run, "decided")[epoch - 1]
    history = History(item for item in run.history if item is not lost)
    assert epoch == 2 or not check(history).passed
    (restored,) = unwritten_decisions(history)
    history.add(restored)
    assert decided_in(restored) == decided_in(lost) and check(history).passed
    assert unwritten_decisions(history) == []


@pytest.mark.parametrize(("how", "count"), [("kill", 1), ("power_loss", 1), ("term", 0), ("exited", 0)])
def test_only_after_a_kill(run, tmp_path, how, count):
    followed = replace(next(each for each in events(run, "epoch") if "config" in each.fields), peer=0, pid=10, time=5)
    write_log(
        plan(0), tmp_path, Launch(0, 0, 10), Launch(0, 1, 11), followed, Exit(6, 1, 11, how), Exit(9, 0, 10, "term")
    )
    assert [each.event for each in collect([tmp_path], OutsideFaults()).all(Event)] == ["epoch"] + ["decided"] * count


@pytest.mark.parametrize(("last_line_s", "killed_s", "count"), [(1, 21, 1), (1, 11, 1), (1, 5, 0), (25, 30, 0)])
def test_and_only_after_one_that_can_have_taken_that_line(run, last_line_s, killed_s, count):
    """The config before it is followed at 10 s, and this one at 20 s."""
    witnesses = {each.fields["epoch"]: each for each in events(run, "epoch") if "config" in each.fields}
    before = [replace(each, peer=0, pid=10, time=10) for each in (events(run, "decided")[0], witnesses[1])]
    victim = Launch(0, 1, 11), Event(last_line_s, 1, 11, "voting", {}), Exit(killed_s, 1, 11, "kill")
    history = History([Launch(0, 0, 10), *before, replace(witnesses[2], peer=0, pid=10, time=20), *victim])
    assert len(unwritten_decisions(history)) == count
