"""A start that has lost work tells the history how much, as the count no longer shows it."""

from evoring.peer.ports import History
from evoring.peer.replication.scheduler import BATCH_BYTES, Scheduler
from evoring.proving.faults import Kill
from tests.peer.fixtures.poor_links import SHAPE, SMALL, delay_large_messages
from tests.peer.watched import calm, evolving, watch


def test_the_history_hears_of_the_evaluations_that_no_copy_had(monkeypatch):
    descents, made, has_stalled = [], {}, []

    def look(stage, machines):
        if node := evolving(machines).get(1):
            made[node.ctx.session] = node.state.made
        has_stalled[:] = [True] * (len(made) == 1 and max(made.values()) > 10 and node is not None)

    def stall(socket, size):
        return None if has_stalled and socket.peer == 1 and size > SHAPE.weights_bytes else 0

    monkeypatch.setattr(History, "add_descent", lambda _, peer, descent: descents.append(descent))
    delay_large_messages(monkeypatch, stall)
    monkeypatch.setattr(Scheduler, "room_bytes", lambda *_: BATCH_BYTES)  # or small chunks would get through
    faults = (Kill(at_s=25, for_s=1, victims=(1,), disk="empty"),)
    watch(calm(4, SMALL, workload=SHAPE, duration_s=35, faults=faults), look, 0.2, must_pass=False)
    session, evaluations = next(iter(made.items()))
    assert descents[-1].earlier[session] + 10 < descents[-1].undone[session] <= evaluations + 1
