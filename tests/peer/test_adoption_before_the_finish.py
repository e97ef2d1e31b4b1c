"""A retired peer's outbox may hold leaders, so the run finishes only once its holders have adopted its state."""

import pytest

from evoring.peer.reconfiguration.operator import Operator
from evoring.proving.faults import Leave, Retire, Stop
from tests.peer.fixtures.lost_work import SMALL
from tests.peer.watched import calm, events, watch


@pytest.mark.parametrize("at_s", [12.0, 12.5])
def test_the_finish_waits_for_a_removal_that_nobody_hurries(monkeypatch, at_s):
    """The operator's peer does no more after it has written the second retirement, as if it had been killed."""
    remove = Operator._remove_the_retired

    async def only_the_first(operator):
        if 3 in operator._register.unretired:
            await remove(operator)

    monkeypatch.setattr(Operator, "_remove_the_retired", only_the_first)
    retirements = Retire(at_s=at_s - 0.4, victims=(2,)), Retire(at_s=at_s, victims=(3,))
    run = watch(calm(7, SMALL, duration_s=30, faults=(Leave(at_s=3, victims=(2, 3)), Stop(at_s=4), *retirements)))
    adopted = [each.time for each in events(run, "adopted") if each.fields["peer"] == 3]
    assert adopted and max(adopted) < events(run, "finished")[0].time
