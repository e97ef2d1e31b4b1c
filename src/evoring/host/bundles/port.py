"""The Bundles port. The loop knows only which names are whole. All work on files is done by threads.

Work on one name takes turns in the order of the calls, whether or not its callers still wait. Its outcomes reach the
loop in that order too, so a deletion undoes all that was asked for before it and nothing that was asked for after.
A file that gives an error is *unsure*: neither whole nor lost. Any file is whole again once it verifies.
Every file is unsure if a folder that has had bundles is absent or empty at the start, since it may only be away.
The threads are daemons, since a disk that hangs must not keep the process from exiting.
"""

import asyncio
import contextlib
import io
import shutil
import threading
import time
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from concurrent.futures import Future
from functools import partial
from pathlib import Path
from typing import TypeVar

from evoring.evaluate.checks.drafts import CheckedBundles
from evoring.host.bundles.shelf import Settled, Shelf, is_sound
from evoring.host.bundles.transfer import Carrier, Doubt, Download, Interrupted
from evoring.host.network.transport import SocketNetwork
from evoring.model.errors import Unsure
from evoring.model.record import Bundle
from evoring.peer.ports import DiskError
from evoring.system.background import spawn
from evoring.system.bundles.copies import on_disks
from evoring.system.bundles.format import BUNDLES, DRAFT, SYNCING, BundleDamaged

T = TypeVar("T")
Turn = asyncio.Task[DiskError | None]

DISK_THREADS = 16  # beside those of fetches, which the protocol bounds
UNSURE_S = 120.0  # a file that cannot be read for so long, on a disk that works otherwise, counts as lost


class FileBundles(CheckedBundles):
    """Await `open` first."""

    def __init__(self, folder: Path, network: SocketNetwork) -> None:
        self.folder = folder
        self._shelf = Shelf(folder)
        self._carrier = Carrier(network, folder, lambda name: self.has(name) or name in self._pinned, self.doubt)
        self._lost: Callable[[bytes], None] = lambda name: None
        self._whole: set[bytes] = set()
        self._unsure: dict[bytes, float] = {}  # since when
        self._bare_since: float | None = None  # as `_unsure`, for all files of a folder that may be away
        self._left: set[bytes] | None = None  # the drafts of earlier processes, once the folder has been read
        self._was_away = False  # at the start, so it may yet bring other drafts of theirs
        self._offered: set[bytes] = set()  # to `adopt`, which has not succeeded
        self._pinned: set[bytes] = set()
        self._doubted: set[bytes] = set()
        self._deleting = Counter[bytes]()
        self._turns: dict[bytes, Turn] = {}  # the last for each name
        self._downloads: dict[bytes, Download] = {}
        self._threads = asyncio.Semaphore(DISK_THREADS)

    async def open(self) -> None:
        """If the disk fails now, `names` tries again."""
        with contextlib.suppress(DiskError):
            self._was_away |= not await self._on_thread(self._shelf.is_in_place)
            found = await self._on_thread(self._shelf.recover)
            if all(suffix for _, suffix, _ in found) and await self._on_thread(self._shelf.was_used):
                self._bare_since, self._was_away = time.monotonic(), True
                await self._on_thread(self._shelf.mark_as_away)
            self._left = {name for name, suffix, _ in found if suffix == DRAFT}
            self._unsure |= {name: time.monotonic() for name, suffix, _ in found if suffix == SYNCING}
            self._whole |= {name for name, suffix, _ in found if not suffix and name not in self._turns}

    def attach(self, lost: Callable[[bytes], None]) -> None:
        self._lost = lost

    def has(self, name: bytes) -> bool:
        return name in self._whole

    def is_unsure(self, name: bytes) -> bool:
        return not self.has(name) and (self._left is None or self._bare_since is not None or name in self._unsure)

    async def is_gone(self, name: bytes) -> bool:
        with contextlib.suppress(DiskError):
            return await self._on_thread(partial(self._shelf.is_gone, name))
        return False

    async def names(self) -> dict[bytes, int]:
        if self._left is None:
            await self.open()
        if self._unsure or self._bare_since is not None:
            await self._give_up_the_unreadable()
        sizes = Counter[bytes]()
        for name, suffix, size in await self._on_thread(self._shelf.survey):
            if suffix != DRAFT or name in self._offered or name in (self._left or ()):
                sizes[name] += size
        for name in self._whole - sizes.keys() - self._turns.keys():
            self._in_turn([name], partial(self._shelf.holds, name), is_read=True)
        return {name: size for name, size in sizes.items() if name not in self._deleting}

    async def adopt(self, bundle: Bundle) -> bool:
        if self.has(bundle.name):
            return True
        self._offered.add(bundle.name)
        may_be_torn = self._was_away or self._left is None or bundle.name in self._left
        if await self._outcome(bundle, partial(self._shelf.adopt, bundle, may_be_torn)):
            self._offered.discard(bundle.name)
        return self.has(bundle.name)

    async def fetch(
        self, bundle: Bundle, address: str, progress: Callable[[int], None], arrived: Callable[[], None] = lambda: None
    ) -> bool:
        def receive() -> Settled | None:
            try:
                with contextlib.closing(download):
                    if self.has(bundle.name):
                        return True
                    self._shelf.receive(bundle, download.stream_from, download.note)
                self._carrier.call(arrived)
                return self._shelf.settle(bundle)
            except BundleDamaged:
                self._carrier.tell(address, Doubt(bundle))
            except Interrupted:
                pass
            return None

        download = self._downloads[bundle.name] = Download(self._carrier, address, bundle.name, progress)
        try:
            return self.has(bundle.name) or await self._outcome(bundle, receive, is_fetch=True)
        finally:
            download.is_wanted = False
            self._downloads.pop(bundle.name, None)

    def waits_for_the_disk(self, name: bytes) -> bool:
        return name in self._downloads and not self._downloads[name].is_awaited

    async def contents(self, bundles: Sequence[Bundle]) -> dict[Bundle, bytes]:
        return await self._on_thread(partial(self._shelf.contents, bundles))

    async def keep(self, contents: Mapping[Bundle, bytes]) -> None:
        right = await self._on_thread(lambda: [each for each in contents if is_sound(io.BytesIO(contents[each]), each)])
        new = {each.name: contents[each] for each in right if not (self.has(each.name) or each.name in self._turns)}
        if new and (error := await asyncio.shield(self._in_turn(new, partial(self._shelf.keep, new), is_fetch=True))):
            raise error

    async def take(self, bundle: Bundle, folders: Sequence[str]) -> bool:
        def copy() -> Settled | None:
            with contextlib.suppress(BundleDamaged):
                if not self.has(bundle.name):
                    copies = on_disks(bundle, [Path(folder, BUNDLES) for folder in folders])
                    try:
                        self._shelf.receive(bundle, copies.from_offset, lambda: None)
                    except Unsure as error:
                        raise OSError(str(error)) from None
                    return self._shelf.settle(bundle)
                return True
            return None

        return await self._outcome(bundle, copy)

    async def read(self, bundle: Bundle, offset: int, size: int) -> bytes:
        with contextlib.suppress(DiskError):
            if (part := await self._on_thread(partial(self._shelf.read, bundle, offset, size))) is not None:
                return part
        await self.verify(bundle)
        return b""

    async def verify(self, bundle: Bundle) -> bool:
        read: Callable[[Bundle], Settled] = self._shelf.verify if self.has(bundle.name) else self._shelf.restore
        await asyncio.shield(self._in_turn([bundle.name], partial(read, bundle), is_read=True))
        return self.has(bundle.name)

    def doubt(self, bundle: Bundle) -> None:
        if self.has(bundle.name) and bundle.name not in self._doubted:
            self._doubted.add(bundle.name)
            spawn(self.verify(bundle)).add_done_callback(lambda _: self._doubted.discard(bundle.name))

    def pin(self, bundles: Collection[Bundle]) -> None:
        if (names := {bundle.name for bundle in bundles}) or self._pinned:
            self._in_turn({b"pins", *(names - self._pinned)}, partial(self._shelf.pin, names))
            self._pinned = names

    def discard(self, names: Collection[bytes]) -> None:
        if not (gone := set(names)):
            return
        for known in (self._whole, self._offered, self._left or set()):
            known -= gone
        for name in gone & self._unsure.keys():
            del self._unsure[name]
        for name in gone & self._downloads.keys():
            self._downloads[name].is_wanted = False

        def end(turn: Turn) -> None:
            self._deleting -= Counter(gone)

        self._deleting.update(gone)
        self._in_turn(gone, partial(self._shelf.delete, gone)).add_done_callback(end)

    async def free_bytes(self) -> int:
        def measure() -> int:
            """The folder may have a volume of its own, and is made only for the first bundle."""
            return shutil.disk_usage(self.folder if self.folder.exists() else self.folder.parent).free

        with contextlib.suppress(DiskError):
            return await self._on_thread(measure)
        return 0

    async def _give_up_the_unreadable(self) -> None:
        try:
            await self._on_thread(self._shelf.probe)
        except DiskError:
            self._unsure = dict.fromkeys(self._unsure, time.monotonic())
            self._bare_since = self._bare_since and time.monotonic()
        if self._bare_since is not None and time.monotonic() - self._bare_since >= UNSURE_S:
            self._bare_since = None
        self._unsure = {name: since for name, since in self._unsure.items() if time.monotonic() - since < UNSURE_S}

    async def _outcome(self, bundle: Bundle, work: Callable[[], Settled | None], is_fetch: bool = False) -> bool:
        if error := await asyncio.shield(self._in_turn([bundle.name], work, is_fetch)):
            raise error
        return self.has(bundle.name)

    def _in_turn(
        self,
        names: Collection[bytes],
        work: Callable[[], Settled | None],
        is_fetch: bool = False,
        is_read: bool = False,
    ) -> Turn:
        """`work` gives whether the bundle is whole, or None if it has not found out."""
        earlier = {self._turns[name] for name in names if name in self._turns}

        async def take_turn() -> DiskError | None:
            if earlier:
                await asyncio.wait(earlier)
            try:
                async with contextlib.nullcontext() if is_fetch else self._threads:
                    outcome = await self._on_thread(work)
                is_whole = await _shared(outcome) if isinstance(outcome, Future) else outcome
            except DiskError as error:
                for name in self._whole.intersection(names) if is_read else ():
                    self._whole.remove(name)
                    self._unsure[name] = time.monotonic()
                    self._lost(name)
                return error
            finally:
                for name in names:
                    if self._turns.get(name) is turn:
                        del self._turns[name]
            for name in names:
                if is_whole is not None:
                    self._unsure.pop(name, None)
                if is_whole and name not in self._deleting:
                    self._whole.add(name)
                elif is_whole is False and name in self._whole:
                    self._whole.remove(name)
                    self._lost(name)
            return None

        turn = spawn(take_turn())
        self._turns.update(dict.fromkeys(names, turn))
        return turn

    async def _on_thread(self, work: Callable[[], T]) -> T:
        done: asyncio.Future[T] = asyncio.get_running_loop().create_future()

        def run() -> None:
            try:
                end = partial(done.set_result, work())
            except OSError as error:
                end = partial(done.set_exception, DiskError(str(error)))
            self._carrier.call(lambda: done.cancelled() or end())

        try:
            threading.Thread(target=run, name="bundles", daemon=True).start()
        except RuntimeError as error:
            raise DiskError(str(error)) from None
        return await done


async def _shared(sync: Future[bool]) -> bool:
    try:
        return await asyncio.shield(asyncio.wrap_future(sync))
    except OSError as error:
        raise DiskError(str(error)) from None
