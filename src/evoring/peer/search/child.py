"""A structure that has been bred, and has no outcome yet."""

import msgspec

from evoring.model.costs import Receipt
from evoring.peer.island_replication.manifest import Waiting
from evoring.peer.orders import Parents


class Child(msgspec.Struct, eq=False, gc=False):
    """It is a struct, so that `map` makes a batch of them from columns without running any Python."""

    id: bytes
    structure: bytes
    parents: Parents
    island: int
    number: int  # of its claim, which the children of one batch share; it grows within a session
    restarts: int = 0  # this and the next are as in `Waiting`
    has_advanced: bool = False
    job: int = 0  # of its latest evaluation in this session
    was_granted: bool = False
    tag: bytes = b""  # of a sample; see `sampler.py`
    receipt: Receipt | None = None
    true_id: bytes = b""  # while `id` is that of its receipt; see `State.adopt_paid`
    payer: int = 0  # the former member that it is then from
    may_have_a_row: bool = False  # in the history, since it is from an outdated copy of a state

    @classmethod
    def of(cls, waiting: Waiting, parents: Parents, number: int) -> "Child":
        progress = waiting.restarts, waiting.has_advanced
        return cls(waiting.id, waiting.structure, parents, waiting.island, number, *progress, receipt=waiting.receipt)

    @property
    def waiting(self) -> Waiting:
        refs = tuple([parent.ref for parent in self.parents])
        id, progress = self.true_id or self.id, (self.restarts, self.has_advanced)
        number = ~self.payer if self.true_id else self.job or self.number
        return Waiting(number, id, self.structure, refs, self.island, *progress, self.receipt)


def receipts_of(children: list[Child]) -> dict[bytes, Receipt]:
    return {child.id: child.receipt for child in children if child.receipt}
