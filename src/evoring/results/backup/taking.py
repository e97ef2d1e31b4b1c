"""Takes a backup of a live ring or of stopped folders, and says what it lacks.

A live ring is read in rounds. Each round merges every member's inventory into the seal, and then fetches the records
that the backup lacks from whoever listed them. The ring never waits for a backup, so:

- An entry may be moving between holders, and be in neither's inventory of one round. There are always two rounds.
- A peer may die. Its last inventory still counts, and the next round fetches from the other holders. Islands with
  members that only it had give way to their copies.
- An island's member may be displaced before it is fetched. The next round no longer lists it.

The backup is whole once it has the archive, and every leader and member that the last two rounds both listed. One that
only the last round has listed came after the backup began.

In the first round a few peers also give the keys of all acknowledged entries, as the ring takes a while to find a loss.

The history is copied first, so that its holders may die afterwards. The counts and the rest of the history are read
between two rounds, and `cut.py` keeps the seal true to them. If leaders were displaced before they were fetched, a few
more rounds fetch those that took their places.
"""

import itertools
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import msgspec
from msgspec.structs import replace

from evoring.client import Client
from evoring.model import views
from evoring.model.candidate import ID_BYTES
from evoring.model.costs import millionths
from evoring.model.errors import EvoringError, OtherVersion, Rescored, Unsure
from evoring.model.gaps import Count
from evoring.model.history import Store, catalogue
from evoring.model.record import Bundle, Record
from evoring.model.search import Run
from evoring.peer.inventory import BATCH_BYTES, Inventory
from evoring.peer.membership.totals import Totals
from evoring.peer.storage.leaders import Rank
from evoring.results.backup.cut import Cut
from evoring.results.backup.folder import Backup
from evoring.results.backup.writer import Writer
from evoring.results.seal.lacks import lacks_of
from evoring.results.seal.merge import Merge
from evoring.results.seal.progress import progress_of
from evoring.results.seal.seal import Progress, Seal, Sealed
from evoring.system.bundles.copies import Copies
from evoring.web.link import Request

PEERS_AT_ONCE = 16
BATCH_RECORDS = 2000  # whose refs fit the body of a request
OTHER_WAYS = 3  # peers that are asked to fetch from one that the client cannot reach itself
ANSWER_S = 5.0  # for a frozen peer; one that answers on the side gets eight times as long
PAUSE_S = 1.0
MORE_ROUNDS = 3
STALE_COUNTS_S = 60.0  # a killed peer's saved counts may be a third of this old
KEEP_EVERY_S = 3.0


def from_stopped(source: Sealed, writer: Writer) -> tuple[Seal, list[str]]:
    """A whole backup owes only what it lists, as its seal may also name what came while it was being taken."""
    seal = source.seal.with_entries_of(writer.earlier)
    writer.add_from(source, seal.results)
    files = writer.add_history(found := catalogue(source.history()))
    seal = replace(seal, unread_history=[*seal.unread_history, *files, *found.silent])
    is_whole = isinstance(source, Backup) and not source.contents.lacks
    due = {name for ref in seal.results for name in (ref, ref[:ID_BYTES])} if is_whole else None
    return seal, [*_lacks(seal, writer, due), *dict.fromkeys(source.errors)]


def from_ring(
    client: Client, writer: Writer, patience_s: float, report: Callable[[str], None]
) -> tuple[Seal, list[str]]:
    """It tries for `patience_s` to get what it lacks. Raises Unsure if no peer answers at first."""
    with _keeping_up(ring := _Ring(client)):
        return _in_rounds(ring, Merge(client.run), writer, patience_s, report)


def files_of_the_call(client: Client) -> list[dict[str, bytes]]:
    """What each peer finds of a search by `minimize`, if it runs in the call's own folder."""

    def ask(peer: _Peer) -> dict[str, bytes]:
        with peer:
            return peer.files_of_the_call()

    with ThreadPoolExecutor(PEERS_AT_ONCE) as threads:
        return list(filter(None, threads.map(ask, _Ring(client).peers())))


@contextmanager
def _keeping_up(ring: "_Ring") -> Iterator[None]:
    """Peers that are to exit at the finish stay while they are asked for records, so all are asked for none."""

    def ask(peer: _Peer) -> None:
        with peer:
            peer.records([])

    def keep_asking() -> None:
        while not has_ended.wait(KEEP_EVERY_S):
            for peer in ring.peers():
                if not (peer.id in asking and asking[peer.id].is_alive()):
                    asking[peer.id] = threading.Thread(target=ask, args=[peer], daemon=True)
                    asking[peer.id].start()

    has_ended, asking = threading.Event(), dict[int, threading.Thread]()
    threading.Thread(target=keep_asking, daemon=True).start()
    try:
        yield
    finally:
        has_ended.set()


def _in_rounds(
    ring: "_Ring", merge: Merge, writer: Writer, patience_s: float, report: Callable[[str], None]
) -> tuple[Seal, list[str]]:
    deadline, finish, told, was_importing = None, None, list[str](), False
    listed, heard, histories_read, cut = set[bytes](), set[int](), set[int](), None
    for turn in itertools.count():
        with ExitStack() as held, ThreadPoolExecutor(PEERS_AT_ONCE) as threads:
            peers = [held.enter_context(each) for each in ring.peers()]
            if is_cutting := turn > 0 and cut is None:
                progress = ring.progress  # older than the history, so that each evaluation which is counted has its row
            if is_cutting or not turn:
                stores = {peer: peer.history_files() for peer in peers}
                files = writer.add_history(found := catalogue(stores.values()))
                short = {*found.silent, *(store.label for name in files for store in found.holders[name])}
                histories_read |= {peer.id for peer in peers if stores[peer].label not in short}
            offers, unsaved = {}, list[Rank]()
            for peer in () if turn else peers[:: len(peers) // PEERS_AT_ONCE + 1]:
                peer.gives_all_keys = True
            for peer, inventory in zip(peers, threads.map(_Peer.inventory, peers), strict=True):
                if inventory:
                    merge.add(f"peer {peer.id}", inventory)
                    offers[peer] = [ref for ref, *_ in (*inventory.held, *inventory.doubted) if ref not in writer]
                    merge.acknowledged.update(() if turn else inventory.acknowledged)
                    unsaved += inventory.unsaved
            merge.pass_over(heard - (answering := {peer.id for peer in offers}), writer)
            heard |= answering
            seal = merge.seal().with_entries_of(writer.earlier)
            finish = seal.finish if not turn or seal.finish == finish else None  # it may be continued meanwhile
            list(threads.map(_Fetch(seal, writer).all_from, offers, offers.values()))
            ring.look(offers)
        if is_cutting:
            files += [stores[peer].label for peer in offers if stores[peer].label in found.silent]
            read = {peer.id for peer in peers if stores[peer].label not in found.silent}
            gone = heard.intersection(seal.members) - read
            if len(gone) >= ring.copies or 2 * len(gone) > len(seal.members):  # as if they had been down from the start
                files += [f"peer {id}" for id in sorted(gone - answering)]
            files += merge.may_hold_the_last_history(seal.members, sorted(set(seal.members) - histories_read))
            files = list(dict.fromkeys(files))
            cut = Cut(turn, progress, files, [*unsaved, *(each[:2] for each in seal.ranking())], list(seal.elites()[1]))
        if was_importing and not seal.is_half_imported:  # the history and some inventories may be from before its end
            cut = None
        was_importing = seal.is_half_imported
        if cut:
            unread = set(seal.members).difference(answering).union(seal.unread)
            made = _with_the_cost_of(merge, cut.progress)
            seal = replace(seal, progress=made, unread_history=cut.unread_files, finish=finish)
            lacks = list(_lacks(seal, writer, listed))
            deadline = deadline or time.monotonic() + patience_s
            if not lacks:
                whole = cut.without_the_unfetched(seal, writer)
                if turn >= cut.turn + MORE_ROUNDS or (
                    _exact_to(whole) >= _exact_to(seal)
                    and (not whole.board.lacks_elites or seal.board.lacks_elites in (True, whole.board.lacks_elites))
                ):
                    return replace(whole, unread=sorted(unread)), []
            elif time.monotonic() >= deadline:
                return replace(cut.with_its_gap(seal, writer), unread=sorted(unread)), lacks
            else:
                if told != (told := lacks):
                    report(f"still trying: {'; '.join(lacks)}")
                time.sleep(PAUSE_S)
                cut = None
        listed = {*seal.members_of_islands(), *(each.id for each in seal.board.leaders)}
    raise AssertionError("the rounds do not end")


class _Reader(Client):
    """For one round. It waits long only for a peer that is alive, and only once for any other."""

    def __init__(self, run: Run, addresses: list[str]) -> None:
        super().__init__(run, list(dict.fromkeys(addresses)), timeout_s=ANSWER_S)
        self.bind(run.run_id)
        self.silence: Unsure | None = None

    def _call(self, request: Request) -> bytes:
        if self.silence:
            raise self.silence
        try:
            return super()._call(request._replace(is_slow=True))
        except Unsure as error:
            self.silence = error
            raise


class _Peer(_Reader):
    """One member's disk. Any of the addresses will do, since every peer fetches from the others."""

    def __init__(self, run: Run, id: int, addresses: list[str]) -> None:
        super().__init__(run, addresses)
        self.id, self.gives_all_keys = id, False
        # One bundle that is out of reach does not make the peer silent.
        self._patient = Client(run, addresses).bind(run.run_id)

    def inventory(self) -> Inventory | None:
        request = Request("GET", f"/v1/peers/{self.id}/inventory" + "?keys=1" * self.gives_all_keys)
        try:
            return msgspec.msgpack.decode(self._call(request), type=Inventory)
        except (OtherVersion, Rescored):
            raise
        except (EvoringError, msgspec.DecodeError):
            return None

    def records(self, refs: list[bytes]) -> list[Record] | None:
        request = Request("POST", f"/v1/peers/{self.id}/records", msgspec.json.encode(refs))
        with suppress(EvoringError, msgspec.DecodeError):
            return list(filter(Record.is_intact, msgspec.msgpack.decode(self._call(request), type=list[Record])))
        return None

    def files_of_the_call(self) -> dict[str, bytes]:
        with suppress(EvoringError, msgspec.DecodeError):
            answer = self._call(Request("POST", f"/v1/peers/{self.id}/call", b"{}"))
            return msgspec.msgpack.decode(answer, type=dict[str, bytes])
        return {}

    def copies_of(self, record: Record, bundle: Bundle) -> Copies:
        return self._patient._copies_of(record, bundle, f"&peer={self.id}")

    def close(self) -> None:
        super().close()
        self._patient.close()

    def history_files(self) -> Store:
        return self._history_of(self.id)


class _Ring:
    """The members and their counts. It outlasts the peers that the command was pointed at."""

    def __init__(self, client: Client) -> None:
        self._run, self.copies = client.run, client.run.archive.copies
        self._ask(client.bind(client.run.run_id))

    def look(self, first: Iterable[_Peer]) -> None:
        answering = (peer.address for peer in first if not peer.silence)
        addresses = [*answering, self._address, *(each.http for each in self._members if each.up and each.http)]
        with suppress(Unsure), _Reader(self._run, addresses) as client:
            self._ask(client)

    def peers(self) -> list[_Peer]:
        up = [each for each in self._members if each.up]
        others = [self._address, *(each.http for each in up[: OTHER_WAYS - 1] if each.http)]
        return [_Peer(self._run, each.id, [each.http or self._address, *others]) for each in up]

    def _ask(self, client: Client) -> None:
        status, ring = client.status(member=True), client.ring(member=True)
        self._address, self._members, self.progress = client.address, ring.members, _progress(status, ring)


class _Fetch:
    """Each peer's thread takes the next records that nobody has taken, so faster peers supply more."""

    def __init__(self, seal: Seal, writer: Writer) -> None:
        self._writer = writer
        refs = seal.results.keys() - seal.only_borrowed()
        self._wanted = {ref: seal.results[ref].size_bytes for ref in refs if ref not in writer}
        self._lock = threading.Lock()

    def all_from(self, peer: _Peer, offered: list[bytes]) -> None:
        left = deque(offered)
        while batch := self._take(left):
            records = peer.records(list(batch))
            self._writer.add(records or (), peer.copies_of)
            with self._lock:
                self._wanted.update((ref, size) for ref, size in batch.items() if ref not in self._writer)
            if records is None:
                return

    def _take(self, left: deque[bytes]) -> dict[bytes, int]:
        batch: dict[bytes, int] = {}
        room_bytes = BATCH_BYTES
        with self._lock:
            while left and room_bytes > 0 and len(batch) < BATCH_RECORDS:
                if (ref := left.popleft()) in self._wanted:
                    batch[ref] = self._wanted.pop(ref)
                    room_bytes -= batch[ref]
        return batch


def _progress(status: views.Status, ring: views.Ring) -> Progress:
    recovered = status.former_recovered + sum(each.times_recovered for each in ring.members)
    lost = status.former_lost + sum(each.times_lost for each in ring.members)
    counts = status.evaluations, status.failures, status.infeasible + status.pruned, status.pruned
    return Progress(
        {each.id: Count(each.evaluations, each.session, each.session_evaluations) for each in ring.members},
        Totals(*counts, recovered, lost, millionths(status.cost)),
        status.elapsed_s,
        list(status.failure_causes),
        ring.history,
    )


def _with_the_cost_of(merge: Merge, made: Progress) -> Progress:
    """The saved states are later than the counts, and a restored run must not spend again what they have paid."""
    saved = progress_of(merge.config, (), [(owner, each.head) for owner, each in merge.versions()], 1)
    return replace(made, totals=made.totals.merge(Totals(cost=saved.totals.cost)))


def _exact_to(seal: Seal) -> int:
    """For a reader who has every leader that it names."""
    return seal.exact_to({each.id: each.score for each in seal.ranking()})


def _lacks(seal: Seal, writer: Writer, due: set[bytes] | None) -> Iterator[str]:
    yield from lacks_of(seal, writer, due)
    if seal.progress.elapsed_s < writer.elapsed_s - STALE_COUNTS_S:
        yield "the run has gone back to before the last backup, as on old disks; if that is meant, give a new --out"
