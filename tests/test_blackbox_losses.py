"""The outside check of `lost_entries`: each wrong count beside the nearest one that is allowed."""

import pytest

from blackbox.checks import losses
from blackbox.checks.timeline import Timeline
from blackbox.checks.verdict import Verdict
from blackbox.record import Call, Command, Fault, Launch, Record, Setup


def breaches(count, at, *, wiped_at=(50, 50, 50), acknowledged_at=20, listed=("kept",), faults=()):
    """Peers 0 to 2 hold two entries, and are wiped. The audit begins at 200 s."""
    record = Record("", Setup(), 0, faults=list(faults), commands=[Command(["start"], [0], 0, 1, 0, "")])
    record.launches = [Launch(slot, slot, "empty", 0) for slot in range(6)]
    for slot, time in enumerate(wiped_at):
        record.launches[slot].end = time
        record.launches.append(Launch(slot, slot, "empty", time + 1))
    for id, holders in ("one", [0, 1, 2]), ("other", [0, 1, 2]), ("kept", [1, 2, 3]):
        record.calls.append(Call("submit", 5, 0, acknowledged_at, 200, {}, {"id": id, "holders": holders}))
    page = {"candidates": [{"id": id} for id in listed], "unreachable": 0}
    record.calls.append(Call("page", 5, 200, 200, 200, {}, page, audit=True))
    record.calls.append(Call("status", 5, at, at, 200, {}, {"lost_entries": count}, audit=at >= 200))
    verdict = Verdict()
    for check in losses.only_losses_are_counted, losses.every_loss_is_counted_once:
        check(record, Timeline(record), verdict)
    return verdict.breaches


@pytest.mark.parametrize(
    ("at", "story", "allowed"),
    [
        (40, {}, [0]),
        (60, {}, [0, 1, 2]),
        (67, {}, [2]),
        (201, {}, [2]),
        (60, {"wiped_at": (50, 50)}, [0]),
        (90, {"wiped_at": (50, 50, 81)}, [0]),
        (67, {"listed": ("kept", "one")}, [1, 2]),
        (201, {"listed": ("kept", "one")}, [1]),
        (201, {"acknowledged_at": 44}, [2]),
        (201, {"acknowledged_at": 46}, [0, 1, 2]),
        (201, {"wiped_at": (50,) * 6}, [0, 1, 2]),
        (201, {"faults": [Fault("partition", [[0, 1, 2], [3, 4, 5]], 10, 50)]}, [0, 1, 2]),
    ],
)
def test_only_the_counts_that_the_guarantees_allow_pass(at, story, allowed):
    assert [count for count in range(5) if not breaches(count, at, **story)] == allowed
