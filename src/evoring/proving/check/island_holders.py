"""Which peers must have kept copies of a peer's islands (P2).

P2 allows 150 s to replace one that goes down. The checker allows only the part of that which the state's size explains.
"""

from functools import partial

from evoring.proving.check.facts import SETTLE_S, Facts
from evoring.proving.check.machines import Process

STATE_COPIES = 3
REPLACED_S = 150.0
STATE_BYTES_PER_S = 150_000  # of the wait for a holder


def island_holders(facts: Facts, owner: Process, begin: float, end: float) -> list[int]:
    """Throughout the span. However many have gone down, only one may be awaited."""
    copies = STATE_COPIES - _may_await_one(facts, owner, begin)
    return facts.sure_holders(owner.peer, facts.islands_rule(owner, begin, copies), begin, end)


def _may_await_one(facts: Facts, owner: Process, time: float) -> bool:
    setup, machines = facts.setup, facts.machines
    results = setup.islands * setup.population + sum(len(each.evaluations) for each in machines.lives_of(owner))
    wait_s = min(results * (setup.weights_bytes + setup.bundle_bytes) / STATE_BYTES_PER_S, REPLACED_S)
    for gone in machines.processes:
        if max(owner.begin, time - SETTLE_S - wait_s) < gone.end < time - SETTLE_S:
            if machines.running(gone.peer, time - SETTLE_S, time):
                continue
            before = gone.end - 0.001
            was_up = partial(machines.running, begin=before, end=before)
            if gone.peer in facts.holders(facts.islands_rule(owner, before, STATE_COPIES), before, was_up):
                return True
    return False
