"""Which peers `--host` means.

A repeated command must not look like one with a misspelt name. The ring knows the names of its latest former members'
hosts, but not their addresses, so the user's cache also keeps what each name last meant. Both are used only while the
ring has no member there.
"""

import os
import socket
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote

import msgspec

from evoring.evaluate.project.contents import own_cache
from evoring.host.network.addresses import parse_address
from evoring.model.errors import InvalidInput
from evoring.model.files import write_private
from evoring.model.views import Member, Ring


class _Meaning(msgspec.Struct):
    ids: list[int] = []
    names: set[str] = set()  # by which they were found


def ids_on(host: str, ring: Ring, run_id: str) -> list[int]:
    """Those of its members, or else of the former members that this name has meant."""
    path, earlier = Path(own_cache(), "hosts", quote(os.fsencode(f"{run_id}-{host}"), safe="")), _Meaning()
    with suppress(OSError, ValueError, msgspec.DecodeError):
        earlier = msgspec.json.decode(path.read_bytes(), type=_Meaning)
    members, names = ring.members, {host}
    if not any(each.host == host for each in members):
        with suppress(OSError, UnicodeError):
            names.update(str(found[4][0]) for found in socket.getaddrinfo(host, None))
    if ids := _named(members, names):
        with suppress(OSError):
            path.parent.mkdir(parents=True, exist_ok=True)
            write_private(path, msgspec.json.encode(_Meaning(ids, names)), overwrite=True)
        return ids
    ids = earlier.ids or [id for id, name in ring.former_hosts.items() if name in names]
    if not ids or _named(members, earlier.names) or any(each.id in ids for each in members):
        raise InvalidInput(
            f"no member is on the host {host!r}: its peers are out already, or it has another name. "
            "`evoring status --peers` lists the members' hosts"
        )
    return ids


def _named(members: list[Member], names: set[str]) -> list[int]:
    return [m.id for m in members if m.host in names or (m.address and parse_address(m.address).host in names)]
