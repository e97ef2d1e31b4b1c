"""A fork's account of its import, and the name of the folder that each island state was made in.

Format 2 kept no account but each peer's own progress, beside its islands. Format 3 had one in the run state, and
imported a folder's copies of other peers' islands apart from the folder. Today they are imported with it.
"""

import sqlite3
import zlib
from typing import Any

from evoring.migrate.step import Source
from evoring.peer.membership import peerset
from evoring.peer.storage import meta

_IMPORTS, _PROGRESS = 10, 13  # their places in a run state, and in the head of an island state
_FOLDER = 5  # in a stamp
_NEXT_ID, _RESERVED, _RETIRED = 1, 6, 13  # in a config
_COPY_LAG_S = 15.0


def name_folders(connection: sqlite3.Connection, source: Source) -> None:
    """Format 3 has the time at which the id moved in, which serves as a name. Before, the host is the best there is."""
    hosts = {row[0]: row[4] for row in meta.get(connection, "members", list[Any]) or ()}
    for key, head in meta.items(connection, "head/", list[Any]).items():
        if len(stamp := head[0]) <= _FOLDER or stamp[_FOLDER] is None:
            head[0] = [*[*stamp, [], []][:_FOLDER], zlib.crc32(hosts.get(_owner(key), "").encode())]
            meta.put(connection, key, head)


def account(connection: sqlite3.Connection, source: Source) -> None:
    heads = {key: head for key, head in meta.items(connection, "head/", list[Any]).items() if len(head) > _PROGRESS}
    run_state, whole = meta.get(connection, "register", list[Any]), peerset.NOBODY
    if run_state and len(run_state) > _IMPORTS:
        whole = peerset.unpack(run_state[_IMPORTS][2]) - peerset.unpack(run_state[_IMPORTS][3])
        run_state[_IMPORTS] = _from_format_3(run_state[_IMPORTS])
        meta.put(connection, "register", run_state)
    elif run_state and len(run_state) == _IMPORTS:
        meta.put(connection, "register", [*run_state, _from_format_2(connection, source, heads)])
    for key, head in heads.items():
        progress = {name: each for name, each in head[_PROGRESS].items() if "/" not in name}
        for name in head[_PROGRESS].keys() - progress.keys():
            folder, owner = name.split("/")
            if head[_PROGRESS][name][0] and int(owner) not in whole:  # the folder is read again for that copy
                progress[folder] = 1, b""
        head[_PROGRESS] = progress
        meta.put(connection, key, head)


def _from_format_3(imports: list[Any]) -> list[Any]:
    """An id that had moved on from the folder that was read is still waited for."""
    members, seen, read, _, _, _, sampled, differs, keeps, (opened, copies, ended), _ = imports
    moves, reached = ({id: version[0] for id, version in table} for table in (copies, [*opened, *ended]))
    moved = [id for id in reached if reached[id] < moves.get(id, 0) and any(dict(opened).get(id, ()))]
    starts, folders = [(id, (moves[id], 0, 0, moves[id])) for id in moved], [(id, reached[id]) for id in moved]
    return [members, seen, read, sampled, differs, keeps, sorted(starts), sorted(folders)]


def _from_format_2(connection: sqlite3.Connection, source: Source, heads: dict[str, list[Any]]) -> list[Any]:
    """A copy of another peer's progress is stale if that peer has been heard from much later."""
    heard = {row[0]: row[5] for row in (meta.get(connection, "ledger", list[Any]) or [[]])[0]}
    seen, read = set[int](), set[int]()
    for key, head in heads.items():
        owner, folders = _owner(key), {int(name): left for name, (left, _) in head[_PROGRESS].items() if name.isdigit()}
        read.update(folder for folder, left in folders.items() if not left)
        if owner in source.ids or (owner in heard and heard[owner] < head[0][1] + _COPY_LAG_S):
            seen.update(folders)
    if not read.isdisjoint(source.ids):
        read |= _drained(connection, source)
    return [(0, b""), peerset.pack(peerset.of(seen)), peerset.pack(peerset.of(read))]


def _drained(connection: sqlite3.Connection, source: Source) -> set[int]:
    """A peer of the run file read the folder of its own id, and could be drained only when it had ended that.

    Its progress left with it. So few are trusted that each of their entries has a copy in some other folder.
    """
    if not (config := meta.get(connection, "config", list[Any])):
        return set()
    others = {*(member[0] for member in config[0]), *peerset.unpack(config[_RESERVED]), *config[_RETIRED]}
    drained = set(range(min(source.peers, config[_NEXT_ID]))) - others
    return drained if len(drained) < source.archive.copies else set()


def _owner(key: str) -> int:
    return int(key.split("/")[1])
