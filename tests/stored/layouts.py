"""The types that a database holds. Messages are left out: peers of different releases refuse each other."""

import msgspec

from evoring.host.owner import Owner
from evoring.model.record import Body, Record
from evoring.peer.archive.catalogue import Verdict
from evoring.peer.consensus.run_state import RunState
from evoring.peer.healing import Healed
from evoring.peer.island_replication.manifest import Head
from evoring.peer.membership.config import Config
from evoring.peer.membership.members import MemberState
from evoring.peer.reconfiguration.joining import Sheltered
from evoring.peer.storage.archive import Aside
from evoring.peer.storage.leaders import Part, Proof
from evoring.peer.termination.progress import ProgressSnapshot

META_TYPES = {
    "aside/": Aside,
    "incoming/": Aside,
    "best": Record,
    "catalogue/": list[int],
    "catalogue-scores/": list[float],
    "commits": int,
    "config": Config,
    "edition": Proof,
    "format": int,
    "going": int,
    "grant": int,
    "head/": Head,
    "healed": Healed,
    "identity": int,
    "index/": Part,
    "known": tuple[dict[int, int], dict[int, bytes], bool],
    "known/": bytes,
    "ledger": ProgressSnapshot,
    "lost": Verdict,
    "mark": str,
    "members": list[MemberState],
    "owner": Owner,
    "recent/": tuple[int, list[bytes]],
    "register": RunState,
    "sheltered": Sheltered,
    "slots/": bytes,
    "stands_in": int,
}


def layouts():
    """The fields of every struct that is stored as an array, where only its place names a field."""
    structs = (each for kind in [*META_TYPES.values(), Body] for each in _structs_in(msgspec.inspect.type_info(kind)))
    return {each.cls.__name__: [field.name for field in each.fields] for each in structs}


def _structs_in(info):
    is_array = isinstance(info, msgspec.inspect.StructType) and info.array_like
    if is_array or isinstance(info, msgspec.inspect.NamedTupleType):
        yield info
    parts = info if isinstance(info, tuple) else msgspec.structs.astuple(info)
    for part in parts:
        if isinstance(part, tuple | msgspec.inspect.Type | msgspec.inspect.Field):
            yield from _structs_in(part)
