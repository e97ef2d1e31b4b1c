"""Starts a peer again whose folder is locked by a machine that has died.

An NFSv3 server keeps a dead client's locks until that client is back, and a client that is only paused or cut off looks
just the same. So no lock is ever broken. Once its holder has been silent for a while, the folder is copied to a new
name and the peer starts there. If the old process lives after all, it cancels the copy or exits; see fence.py. The wait
only saves needless copies.
"""

import fcntl
import os
import shutil
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from threading import Event
from typing import BinaryIO

from evoring.client import Client
from evoring.host.folder import DATABASE, id_in
from evoring.host.mark import pass_on
from evoring.launch.fence import drafts_of
from evoring.launch.folder import PeerName, RingFolder, lock_file, next_data, takeover_mark
from evoring.model.errors import EvoringError
from evoring.model.syncing import sync, sync_content

SILENT_S = 15.0
POLL_S = 2.5
ANSWER_TIMEOUT_S = 2.0
ASKED_AT_ONCE = 128


def life_lock(data: Path) -> BinaryIO | None:
    """The lock to hand to a new process in this folder, or None while any lock of an earlier one is held."""
    file = lock_file(data).open("ab")
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        with suppress(FileNotFoundError), (data / DATABASE).open("rb") as database:
            fcntl.lockf(database, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except BlockingIOError:
        file.close()
        return None
    return file


def await_vacancy(
    folder: RingFolder, peer: PeerName, data: Path, leaving: Event, report: Callable[[str], None]
) -> None:
    """Return once `data` is free, or the peer has another folder."""
    where = folder.whereabouts(peer)
    report(
        f"{data} is locked{f' (last by {where.machine})' if where else ''}; "
        f"peer {peer} starts once it is free, or its holder has been silent for {SILENT_S:g} s"
    )
    seen, since = None, time.monotonic()
    while not leaving.wait(POLL_S):
        try:
            if lock := life_lock(data):
                return lock.close()
            if folder.data(peer) != data:
                return None
            if seen != (seen := _versions(data)) or _answers(folder, peer):
                since = time.monotonic()
            elif time.monotonic() - since >= SILENT_S and _copy(data, seen):
                return report(f"peer {peer} goes on in {next_data(data)}, a copy of {data}, which is no longer needed")
        except OSError as error:
            report(f"cannot take peer {peer} over yet: {error}")
            leaving.wait(SILENT_S)
    return None


def silent_peers(folder: RingFolder) -> list[PeerName]:
    """Those that have run on other machines and still hold their locks, but neither answer nor write for a while."""

    def last_write(peer: PeerName) -> float | None:
        """None unless it may be silent. One that loads the problem has not written since its start."""
        where = folder.whereabouts(peer)
        with suppress(OSError):
            if where and not where.is_here() and folder.is_running(peer) and not _answers(folder, peer):
                written = max((at / 1e9 for _, at in _versions(folder.data(peer)).values()), default=0.0)
                return written if written > (folder.path / f"peer-{peer}.json").stat().st_mtime else None
        return None

    peers: list[PeerName] = [peer for peer in folder.all_whereabouts() if isinstance(peer, str)]
    with ThreadPoolExecutor(ASKED_AT_ONCE) as threads:
        suspects = {peer: at for peer, at in zip(peers, threads.map(last_write, peers), strict=True) if at}
        time.sleep(SILENT_S if suspects else 0)
        return [
            peer for peer, at in zip(suspects, threads.map(last_write, suspects), strict=True) if at == suspects[peer]
        ]


def _versions(data: Path) -> dict[Path, tuple[int, int]]:
    """NFS asks its server when a file is opened, whereas a plain stat may be a minute old."""
    versions = {}
    for path in filter(Path.is_file, data.rglob("*")):
        with suppress(FileNotFoundError), path.open("rb") as file:
            status = os.fstat(file.fileno())
            versions[path] = (status.st_size, status.st_mtime_ns)
    return versions


def _answers(folder: RingFolder, peer: PeerName) -> bool:
    """A peer with nothing to do writes nothing."""
    if where := folder.whereabouts(peer):
        with suppress(EvoringError), Client(folder.load_run(), where.http, timeout_s=ANSWER_TIMEOUT_S) as client:
            return client.this_peer().id == id_in(folder.data(peer))
    return False


def _copy(data: Path, versions: dict[Path, tuple[int, int]]) -> bool:
    """False if a file changed meanwhile. The rename is the commit point, and only one launcher's can succeed."""
    successor = next_data(data)
    with _scratch_in(drafts_of(data)) as scratch:
        draft = Path(scratch, data.name)
        draft.mkdir(0o700)
        for path in versions:
            copy = draft / path.relative_to(data)
            for parent in reversed(path.relative_to(data).parents[:-1]):  # a cancelled draft must stay away
                (draft / parent).mkdir(exist_ok=True)
            shutil.copy(path, copy)
        pass_on(data, draft)
        (draft / takeover_mark(successor).name).touch(0o600)
        sync_content(draft)
        if _versions(data) != versions:
            return False
        draft.rename(successor)
    sync(data.parent)
    return True


@contextmanager
def _scratch_in(drafts: Path) -> Iterator[str]:
    drafts.mkdir(0o700, exist_ok=True)
    try:
        with tempfile.TemporaryDirectory(dir=drafts, ignore_cleanup_errors=True) as scratch:
            yield scratch
    finally:
        with suppress(OSError):  # another launcher may have one there
            drafts.rmdir()
