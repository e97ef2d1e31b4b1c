"""Takes one part out of every peer, to show the most that a better design of it could gain. That breaks promises.

PYTHONPATH=studies/speed/without WITHOUT=syncs evoring drill ...
"""

import asyncio
import os
import sys
from typing import Any


def syncs() -> None:
    from evoring.host import database

    database._SETTINGS = (*database._SETTINGS, "synchronous = OFF")  # type: ignore[assignment]


def weights() -> None:
    """On the disks. They are still sent."""
    from msgspec.structs import replace

    from evoring.peer.storage import blobs

    put = blobs.put
    blobs.put = lambda connection, owner, records: put(connection, owner, [replace(r, body=b"") for r in records])


def deltas() -> None:
    """Their weights. The rest is still sent and synced."""
    from msgspec.structs import replace

    from evoring.model.record import Record
    from evoring.peer.island_replication import replicator

    whole = replicator._delta

    def light(base: Any, snapshot: Any) -> Any:
        delta = whole(base, snapshot)
        return replace(delta, records=[replace(record, body=b"") for record in delta.records])

    replicator._delta, Record.is_intact = light, lambda self: True  # type: ignore[method-assign]


def claims() -> None:
    from evoring.peer.search.claimant import Claimant

    def grant(self: Claimant, number: int, ids: Any, can_wait: bool) -> None:
        if can_wait:
            self._unrefused |= dict.fromkeys(ids, (number, 0.0))
        else:
            asyncio.get_running_loop().call_soon(self._on_verdicts, list(ids), {})

    Claimant.claim = grant  # type: ignore[method-assign]


if "peer" in sys.orig_argv:
    {part.__name__: part for part in (syncs, weights, deltas, claims)}[os.environ["WITHOUT"]]()
