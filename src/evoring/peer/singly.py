"""One evaluation as an order of one, for the history."""

import msgspec

from evoring.model.candidate import Metrics, Origin
from evoring.peer import orders
from evoring.peer.ports import Evaluate, Evaluated, Failed


class _Weightless(msgspec.Struct, array_like=True):
    """A record's body, read without copying its weights."""

    structure: msgspec.Raw
    metrics: Metrics
    parents: msgspec.Raw
    weights: msgspec.Raw
    origin: Origin | None = None


_decode = msgspec.msgpack.Decoder(_Weightless).decode


def as_order(job: Evaluate, output: Evaluated | Failed) -> tuple[orders.Evaluate, orders.Evaluated | Failed]:
    order = orders.Evaluate.one(output.job, job.id, job.structure, job.parents, job.urgent, job.peer)
    if isinstance(output, Failed):
        return order, output
    body = _decode(output.record.body)
    began, code = (body.origin.time, body.origin.code) if body.origin else (0.0, "")
    metrics = {0: body.metrics} if body.metrics else {}
    return order, orders.Evaluated(
        output.job, [output.record.fitness], [began], [output.seconds], metrics, {}, code=code
    )
