import pytest

from evoring.model.errors import EvoringError, Unsure
from evoring.peer.submits import refuse_if_stopping
from evoring.proving.faults import Kill, Retire
from tests.peer.fixtures.submits import ISLANDS, QUICK
from tests.peer.watched import calm, watch


def test_a_retired_peer_that_returns_sends_submits_to_another():
    refusals = set()

    def look(stage, machines):
        for node in (each.peer.node for each in machines[3].processes if each.peer):
            if node.serving and not node.ctx.is_applicant and node.ctx.config.is_former(node.ctx.me):
                with pytest.raises(EvoringError) as refusal:
                    refuse_if_stopping(node)
                refusals.add(refusal.type)

    faults = Kill(at_s=3, for_s=12, victims=(3,)), Retire(at_s=10, victims=(3,))
    watch(calm(4, ISLANDS, workload=QUICK, warm_up=0, duration_s=20, faults=faults), look, every_s=0.001)
    assert refusals == {Unsure}
