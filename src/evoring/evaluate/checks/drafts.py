"""The bundles that concern only the check: those of its samples, and those that its repeats write."""

from collections.abc import Collection

from evoring.model.record import Bundle, Record
from evoring.peer.ports import Bundles

LACKS_WEIGHTS = "the weights of a parent are no longer here"  # the error of a repeat


class CheckedBundles(Bundles):
    """What the evaluators need beyond the peer's port. This one keeps none."""

    def doubt(self, bundle: Bundle) -> None:
        """Some reader could not use it. Only this peer's own reading decides whether it is lost."""

    def pin(self, bundles: Collection[Bundle]) -> None:
        """Workers and other peers can read these, if they are here now, even after `discard`. It unpins all others."""


class Drafts:
    """One slot's. A repeat's bundle is garbage at once, unless the repeat may take the place of a doubted result."""

    def __init__(self, bundles: Bundles) -> None:
        self._bundles = bundles
        self._held: list[Record | None] | None = None

    def hold(self) -> None:
        self._held = []

    def add(self, record: Record | None) -> None:
        if self._held is not None:
            self._held.append(record)
        elif record and record.bundle:
            self._bundles.discard([record.bundle.name])

    def release(self, chosen: Record | None) -> None:
        held, self._held = self._held or [], None
        for record in held:
            if record != chosen:
                self.add(record)
