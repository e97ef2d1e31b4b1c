"""A peer's folder of bundles. Every call blocks, and may raise OSError. No two at once concern the same name."""

import contextlib
import fcntl
import os
import re
import resource
import shutil
import tempfile
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import Future
from pathlib import Path

from evoring.host.absence import exists
from evoring.host.bundles.group_commit import GroupCommit, settle
from evoring.model.record import Bundle
from evoring.model.syncing import sync
from evoring.system.bundles import format
from evoring.system.bundles.format import (
    DRAFT,
    PARTIAL,
    PINNED,
    SYNCING,
    UNPACKED,
    WRITING,
    BundleDamaged,
    Stream,
    path_of,
)

LOCKED_WITHIN_S = 600.0
BLOCK_BYTES = 4096
USED = ".used"  # beside the folder: a file that says that the folder has had bundles
VOLUME = ".volume"  # likewise: its real path and its mount point, if it had a volume of its own
AWAY = ".away"  # likewise: the whole folder has been missing, and no operator has said that it is gone for good
SYNCS = 256  # of single files at once, each with two threads. Further files wait for a group
_syncs = threading.Semaphore(min(SYNCS, resource.getrlimit(resource.RLIMIT_NOFILE)[1] // 8))  # two descriptors each
_SUFFIXES = DRAFT, PARTIAL, SYNCING, ""
_FILE = re.compile(f"([0-9a-f]{{64}})({'|'.join(map(re.escape, _SUFFIXES))})")

Settled = bool | Future[bool]  # the latter while it waits for its group


class Shelf:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._group = GroupCommit(folder)
        self._volume_mark = folder.with_suffix(VOLUME)
        self._seen: dict[str, tuple[bytes, str, int]] = {}  # by the last survey. A whole file never changes its size
        self._handle: int | None = None  # follows the folder if that is moved or unmounted
        self._is_marked = False  # as used
        self._may_be_away = False  # and the disk has not taken the mark
        self._named: int | None = None  # the handle of the folder whose own name, and that mark's, are synced

    def survey(self) -> list[tuple[bytes, str, int]]:
        """Each file's name, suffix and size. It deletes what workers left as they died."""
        found, seen = {}, self._seen
        self._take_the_handle()
        with contextlib.suppress(FileNotFoundError), os.scandir(self.folder) as entries:
            for entry in entries:
                if (known := seen.get(entry.name)) and not known[1]:
                    found[entry.name] = known
                    continue
                with contextlib.suppress(FileNotFoundError):
                    if match := _FILE.fullmatch(entry.name):
                        found[entry.name] = bytes.fromhex(match[1]), match[2], entry.stat().st_size
                    elif entry.name.endswith(WRITING) and _is_abandoned(entry, Path(entry)):
                        os.unlink(entry)
                    elif entry.name.endswith(UNPACKED) and _is_abandoned(entry, Path(entry, "lock")):
                        shutil.rmtree(Path(entry, "files"), ignore_errors=True)
                        shutil.rmtree(entry, ignore_errors=True)
        self._seen = found
        return list(found.values())

    def recover(self) -> list[tuple[bytes, str, int]]:
        """The first survey. The last process may have died amid its syncs, or a power cut have undone its renames."""
        if found := [] if self.lacks_its_volume() else self.survey():
            self._mark_as_used()
            sync(self.folder)
            sync(self.folder.parent)
        if not (unsettled := [name for name, suffix, _ in found if suffix == SYNCING]):
            return found
        sound = []
        for name in unsettled:
            with contextlib.suppress(OSError):  # one that keeps its suffix is left to `restore`
                sound += self._left_syncing(name)
        with contextlib.suppress(OSError):
            if isinstance(settled := self._settle(*sound), Future):
                settled.result()
        return self.survey()

    def was_used(self) -> bool:
        """If so, a folder that is absent or empty may only have been moved or unmounted."""
        return exists(self.folder.with_suffix(USED)) or exists(self.folder.with_suffix(AWAY))

    def lacks_its_volume(self) -> bool:
        return bool(marked := self._marked_mount_point()) and marked != _mount_point_of(self.folder)

    def holds(self, name: bytes) -> bool:
        """Whether its whole file is there. An absence counts only in the folder that had it."""
        if exists(path := path_of(self.folder, name)):
            return True
        self._require_in_place()
        return exists(path)  # the folder may have only just come back

    def is_gone(self, name: bytes) -> bool:
        """A folder that was moved cannot be told from one that was deleted, so only an operator can give it up."""
        self._take_the_handle()
        is_here = exists(path_of(self.folder, name, SYNCING)) or self.holds(name)
        return not (is_here or self._may_be_away or exists(self.folder.with_suffix(AWAY)))

    def mark_as_away(self) -> None:
        """A volume has a mark of its own, which also shows when it is back."""
        self._may_be_away = True
        with contextlib.suppress(OSError):
            if not self.lacks_its_volume() and exists(used := self.folder.with_suffix(USED)):
                used.replace(self.folder.with_suffix(AWAY))  # so a folder that is given up does not count as used
                self._is_marked = False
                sync(self.folder.parent)
            self._may_be_away = False

    def holds_any(self) -> bool:
        """Unlike `survey`, it changes nothing."""
        return exists(self.folder) and any(map(_FILE.fullmatch, os.listdir(self.folder)))

    def probe(self) -> None:
        """Raises unless the disk works for another file."""
        with tempfile.TemporaryFile(dir=self.folder.parent, buffering=0) as file:
            file.write(b"!")
            os.pread(file.fileno(), 1, 0)

    def adopt(self, bundle: Bundle, may_be_torn: bool) -> Settled:
        draft = path_of(self.folder, bundle.name, DRAFT)
        if not exists(draft) or (may_be_torn and not _is_sound(draft, bundle)):
            return self.restore(bundle)
        return self._settle(draft)

    def restore(self, bundle: Bundle) -> Settled:
        """Verifies one that is not had. The sync of its name may be what failed."""
        if exists(path_of(self.folder, bundle.name, SYNCING)) and (sound := self._left_syncing(bundle.name)):
            return self._settle(*sound)
        if is_sound := self.verify(bundle):
            sync(self.folder)
        return is_sound

    def verify(self, bundle: Bundle) -> bool:
        """A damaged one becomes partial, so that a fetch goes on from its first wrong chunk."""
        if not self.holds(bundle.name):
            return False
        if _is_sound(path := path_of(self.folder, bundle.name), bundle):
            return True
        with contextlib.suppress(OSError):
            path.rename(path.with_suffix(PARTIAL))
        return False

    def receive(self, bundle: Bundle, stream_from: Callable[[int], Stream], on_kept: Callable[[], None]) -> None:
        """Goes on behind the chunks that are here and right, for each of which it calls `on_kept`."""
        self.folder.mkdir(0o700, exist_ok=True)
        path = path_of(self.folder, bundle.name, PARTIAL)
        head, count, offset = None, 0, 0
        with contextlib.suppress(BundleDamaged, OSError), path.open("rb") as earlier:
            head = format.read_head(earlier, bundle)
            offset = len(head.encoded)
            for chunk in head.chunks(earlier):
                count, offset = count + 1, offset + len(chunk)
                on_kept()
        format.require_room(self.folder, bundle.size - offset)
        stream = stream_from(offset)
        head = head or format.read_head(stream, bundle)
        with path.open("r+b" if offset else "wb") as file:
            if offset:
                file.truncate(file.seek(offset))
            else:
                file.write(head.encoded)
            for chunk in head.chunks(stream, count):
                format.append(file, chunk)

    def settle(self, received: Bundle) -> Settled:
        return self._settle(path_of(self.folder, received.name, PARTIAL))

    def contents(self, bundles: Iterable[Bundle]) -> dict[Bundle, bytes]:
        found = {}
        for bundle in bundles:
            with contextlib.suppress(OSError):  # it is then fetched by itself, which finds out why
                found[bundle] = path_of(self.folder, bundle.name).read_bytes()
        return found

    def keep(self, contents: Mapping[bytes, bytes]) -> Settled:
        """Whole files, by name. Their syncs overlap, so that the disk can serve many with one commit."""
        format.require_room(self.folder, sum(len(each) + BLOCK_BYTES for each in contents.values()))
        paths = [path_of(self.folder, name, PARTIAL) for name in contents]
        for path, content in zip(paths, contents.values(), strict=True):
            path.write_bytes(content)
        return self._settle(*paths)

    def read(self, bundle: Bundle, offset: int, size: int) -> bytes | None:
        """None if it is damaged."""
        with contextlib.suppress(BundleDamaged), path_of(self.folder, bundle.name).open("rb") as file:
            head = format.read_head(file, bundle)
            if file.seek(offset) in head.offsets:
                return head.chunk(file, head.offsets.index(offset))[:size]
            return file.read(size)
        return None

    def pin(self, names: Iterable[bytes]) -> None:
        pins = {path_of(self.folder, name, PINNED) for name in names}
        for pin in pins:
            for suffix in (DRAFT, SYNCING, ""):
                with contextlib.suppress(FileNotFoundError, FileExistsError):
                    pin.hardlink_to(pin.with_suffix(suffix))
        for pin in set(self.folder.glob(f"*{PINNED}")) - pins:
            pin.unlink()

    def delete(self, names: Iterable[bytes]) -> None:
        """What cannot be deleted now is in the next survey."""
        for name in names:
            for suffix in _SUFFIXES:
                with contextlib.suppress(OSError):
                    path_of(self.folder, name, suffix).unlink()

    def _left_syncing(self, name: bytes) -> list[Path]:
        """Its path, if it is sound. A torn one becomes partial."""
        with (path := path_of(self.folder, name, SYNCING)).open("rb") as file:
            if is_sound(file, format.described(file, name)):
                return [path]
        path.rename(path.with_suffix(PARTIAL))
        return []

    def _settle(self, *written: Path) -> Settled:
        """A file in a bare mount point is hidden once the volume is back."""
        self._take_the_handle()
        self._require_in_place()
        self._mark_as_used()
        paths = [path.rename(path.with_suffix(SYNCING)) for path in written]
        with contextlib.ExitStack() as taken:
            for _ in paths:
                if not _syncs.acquire(blocking=False):
                    return self._group.settle(paths)
                taken.callback(_syncs.release)
            is_new = (handle := self._handle) is None or handle != self._named
            settle(paths, [self.folder] + [self.folder.parent] * is_new)
            self._named = handle if self._is_marked else None
        return True

    def _mark_as_used(self) -> None:
        if not self._is_marked:
            with contextlib.suppress(OSError):  # the next bundle tries again
                self.folder.with_suffix(USED).touch(0o600)
                if (mount_point := _mount_point_of(self.folder)) == _mount_point_of(self.folder.parent):
                    self._volume_mark.unlink(missing_ok=True)
                elif not self._marked_mount_point():
                    self._volume_mark.write_bytes(b"%s\0%s" % (self.folder.resolve(), mount_point))
                    sync(self._volume_mark)
                self._is_marked = True

    def _require_in_place(self) -> None:
        if self.is_in_place():
            return
        if self.lacks_its_volume():
            raise OSError(f"{self.folder} lacks its volume; mount it, or delete {self._volume_mark} and restart")
        if not (self._marked_mount_point() and exists(self.folder)):  # a volume may come back as another device
            raise OSError(f"{self.folder} has been moved or unmounted; put it back, or restart this peer")

    def _marked_mount_point(self) -> bytes:
        """A mark says nothing of a copy in another place."""
        path, _, point = (self._volume_mark.read_bytes() if exists(self._volume_mark) else b"").partition(b"\0")
        return point if path == bytes(self.folder.resolve()) else b""

    def _take_the_handle(self) -> None:
        with contextlib.suppress(OSError):
            if (self._handle is None or not os.fstat(self._handle).st_nlink) and not self.lacks_its_volume():
                if self._handle is not None:  # a move to another file system ends by deleting the folder
                    self.mark_as_away()
                self._handle = handle = os.open(self.folder, os.O_RDONLY)
                weakref.finalize(self, os.close, handle)

    def is_in_place(self) -> bool:
        """False while the path does not lead to the folder that it led to at first, unless that was deleted."""
        first = None if self._handle is None else os.fstat(self._handle)
        if first and first.st_nlink:
            return exists(self.folder) and os.path.samestat(first, self.folder.stat())
        return (exists(self.folder) or not self.folder.is_symlink()) and not self.lacks_its_volume()


def _mount_point_of(folder: Path) -> bytes:
    """As the mount table spells it. `os.path.ismount` misses a bind mount within one file system."""
    points = (line.split()[4].rstrip(b"/") + b"/" for line in Path("/proc/self/mountinfo").read_bytes().splitlines())
    path = re.sub(rb"[ \t\n\\]", lambda match: b"\\%03o" % match[0][0], bytes(folder.resolve())) + b"/"
    return max(filter(path.startswith, points), key=len, default=b"/")


def _is_abandoned(entry: os.DirEntry[str], lock: Path) -> bool:
    """Its user takes the lock, and only then writes to it. A kill or a power cut can leave it empty or missing."""
    is_old = time.time() - entry.stat().st_mtime > LOCKED_WITHIN_S
    with contextlib.suppress(OSError), lock.open("r+b") as file:
        if is_old or file.read(1):
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return True
    return is_old and not lock.exists()


def _is_sound(path: Path, bundle: Bundle) -> bool:
    with path.open("rb") as file:
        return is_sound(file, bundle)


def is_sound(stream: Stream, bundle: Bundle) -> bool:
    with contextlib.suppress(BundleDamaged):
        deque(format.checked(stream, bundle), maxlen=0)
        return True
    return False
