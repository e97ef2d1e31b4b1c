"""The key and score of each acknowledged entry. Every peer keeps them, so that a loss leaves a trace (see `losses`).

A key is *fresh* at first. Its holders know it, and so do two `witnesses` that hold no copy. Fresh keys go up with the
next census, which *publishes* them to all, with the fingerprint of all that were published. A peer that has missed some
then sees that its own differs, and reconciles with another: they divide each span in which they differ, until it is
small enough to list. Keys merge in any order, and one that is acknowledged twice counts once, with its best score.

The latest verdict on which keys are lost or unfound travels in the same way.
"""

import asyncio
import itertools
import sqlite3
from collections.abc import Callable, Collection, Iterable

from evoring.peer.archive import witnesses
from evoring.peer.archive.keyset import UNKNOWN, Fingerprint, KeySet, ScoredKeys, Scores, key_of
from evoring.peer.archive.store import ArchiveStore, Label
from evoring.peer.context import Context
from evoring.peer.membership.config import KEYS, Span
from evoring.peer.rpc.calls import Message, Request, transfer_timeout_s
from evoring.peer.storage import meta
from evoring.peer.storage.archive import Retention
from evoring.peer.waiting import now

PREFIX = "catalogue/"
SCORES = "catalogue-scores/"  # in the order of the keys of the part with the same number
VERDICT_KEY = "lost"
KEYS_PER_CENSUS = 4096
KEYS_PER_PART = 400  # on disk, where only the last part is written again
KEYS_PER_REPLY = 1 << 14
SPANS_PER_REQUEST = 256
BRANCHES = 16
LISTED = 64  # a span with so few keys is not divided
DIFFERENCES_BORNE = 1  # two censuses at once make one that soon passes
PEERS_COMPARED = 3  # after a wave of lost disks, one may know no more
COMMIT_DELAY_S = 2.0
TELL_S, TELL_TRIES = 0.1, 20
ANSWER_S = 0.5
EVERYWHERE: Span = (0, 0)


class Verdict(Request[None], frozen=True, order=True):
    number: int = 0  # one more than that of the verdict before
    lost: tuple[int, ...] = ()  # every member has said that it has no copy
    unfound: tuple[int, ...] = ()  # so have those in reach


class Edition(Message, frozen=True):
    """Peers that have the same one know the same."""

    published: Fingerprint
    verdict: tuple[int, Fingerprint]


class CatalogueNews(Message, frozen=True):
    """It is also stored, with the progress."""

    keys: list[int]
    edition: Edition | None = None  # the sender's, if these keys are hereby published
    scores: tuple[float, ...] = ()


class Witness(Request[bool], frozen=True):
    keys: Scores


class Compared(Message, frozen=True):
    keys: Scores
    unsettled: list[Span]
    verdict: Verdict | None  # if it is not the asker's


class CompareKeys(Request[Compared], frozen=True):
    spans: list[tuple[Span, Fingerprint]]
    verdict: tuple[int, Fingerprint]
    is_mutual: bool  # the receiver is to take what it lacks, too


class Catalogue:
    def __init__(self, ctx: Context, archive: ArchiveStore) -> None:
        self.published = ScoredKeys()
        self.fresh: Scores = {}
        self.lost, self.unfound = KeySet(), KeySet()
        self.is_current = False  # since its start, this peer has had all that a census in a majority published
        self.on_fresh: Callable[[Scores, bool], object] = lambda keys, is_own: None  # told of those that it witnesses
        self._ctx = ctx
        self._archive = archive
        self._verdict = self._saved_verdict = Verdict()
        self._unsaved: list[tuple[int, float]] = []
        self._last_part: list[tuple[int, float]] = []
        self._full_parts = 0
        self._differences = 0
        self._other_edition: Edition | None = None  # the last that differed from this peer's
        self._is_saving = self._is_reconciling = False
        archive.listeners.append(self._on_entry)
        ctx.rpc.serve(Witness, self._on_witness)
        ctx.rpc.serve(CompareKeys, self._on_compare)

    @property
    def edition(self) -> Edition:
        sought = len(self.lost), (self.lost.fingerprint[1] + self.unfound.fingerprint[1]) % KEYS
        return Edition(self.published.fingerprint, (self._verdict.number, sought))

    @property
    def verdict(self) -> Verdict:
        return self._verdict

    def acknowledge(self, labels: list[Label], holders: Collection[int]) -> list[asyncio.Task[None]]:
        """Entries of one segment. The witnesses leave a trace even if all holders fail before the next census.

        Gives what an acknowledgement is to wait for.
        """
        keys, members = self._note({key_of(each.id): each.score for each in labels}), self._ctx.members
        if not (keys and members.config.spans):  # damage may have taken the config
            return []
        self.on_fresh(keys, True)
        told = witnesses.to_tell(members, position := members.position_of(labels[0].id), holders)
        stand_ins = witnesses.stand_ins(members, position, [*told, *holders])
        return [self._ctx.spawn(self._tell(Witness(keys), told, stand_ins, holders))]

    async def _tell(self, witness: Witness, peers: list[int], stand_ins: list[int], holders: Collection[int]) -> None:
        """Ends when enough peers without a copy have answered, or all have been tried."""
        ctx, calls = self._ctx, dict[int, asyncio.Future[bool | None]]()
        while True:
            calls |= {peer: ctx.rpc.call(peer, witness, TELL_S, TELL_TRIES) for peer in peers}
            if awaited := [calls[peer] for peer in peers if peer not in ctx.members.suspects]:
                await asyncio.wait(awaited, timeout=ANSWER_S)
            heard = sum(peer not in holders and call.done() and bool(call.result()) for peer, call in calls.items())
            if (lacking := witnesses.WITNESSES - heard) <= 0 or not stand_ins:
                return
            peers, stand_ins = stand_ins[:lacking], stand_ins[lacking:]

    def oldest_fresh(self) -> Scores:
        return dict(itertools.islice(self.fresh.items(), KEYS_PER_CENSUS))

    def news(self) -> CatalogueNews | None:
        keys = self.oldest_fresh()
        return CatalogueNews(list(keys), None, tuple(keys.values())) if keys else None

    def publish(self) -> CatalogueNews:
        """For the peer that takes a census."""
        self.add(keys := self.oldest_fresh())
        return CatalogueNews(list(keys), self.edition, tuple(keys.values()))

    def hear(self, news: CatalogueNews) -> None:
        keys = dict(_scored(news.keys, news.scores))
        if news.edition is None:
            self._note(keys)
            return
        self.add(keys)
        self._differences = 0 if news.edition == self.edition else self._differences + 1
        self.is_current |= not self._differences and self._ctx.members.margin >= 0
        is_lasting = news.edition == self._other_edition != self.edition  # though a census between may have agreed
        self._other_edition = news.edition if self._differences else self._other_edition
        if is_lasting or self._differences > DIFFERENCES_BORNE * self.is_current:
            self._reconcile_soon(self._ctx.members.others(PEERS_COMPARED), is_mutual=True)

    def add(self, keys: Scores) -> None:
        """As published. Peers that lack them get them by reconciling."""
        for key in [key for key in keys if key in self.fresh and self.fresh[key] <= keys[key]]:
            del self.fresh[key]
        self._unsaved += self.published.add(keys).items()
        self._save_soon()

    def judge(self, lost: Iterable[int], unfound: Iterable[int] = ()) -> Verdict:
        self.accept(Verdict(self._verdict.number + 1, tuple(sorted(lost)), tuple(sorted(unfound))))
        return self._verdict

    def accept(self, verdict: Verdict) -> None:
        if verdict > self._verdict:
            self._verdict, self.lost, self.unfound = verdict, KeySet(verdict.lost), KeySet(verdict.unfound)
            self._save_soon()

    async def pull(self, peer: int, is_mutual: bool = False) -> bool:
        """Whether this peer now has all that the other had published."""
        spans, timeout_s = [EVERYWHERE], transfer_timeout_s(16 * KEYS_PER_REPLY)
        while spans:
            asked = [(span, self.published.fingerprint_within(span)) for span in spans[:SPANS_PER_REQUEST]]
            request, is_mutual = CompareKeys(asked, self.edition.verdict, is_mutual), False
            if (reply := await self._ctx.rpc.call(peer, request, timeout_s / 2, tries=2)) is None:
                return False
            self.add(reply.keys)
            self.accept(reply.verdict or self._verdict)
            spans[:SPANS_PER_REQUEST] = reply.unsettled
        return True

    async def load(self) -> None:
        """Before the archive, whose acknowledged entries are fresh if they are not in here."""
        store = self._ctx.store
        parts = await store.read(lambda connection: meta.items(connection, PREFIX, list[int])) or {}
        scores = await store.read(lambda connection: meta.items(connection, SCORES, list[float])) or {}
        known: Scores = {}
        for number in sorted(int(name.removeprefix(PREFIX)) for name in parts):  # a later score of a key is higher
            self._full_parts = number
            self._last_part = _scored(parts[f"{PREFIX}{number}"], scores.get(f"{SCORES}{number}", []))
            known.update(self._last_part)
        self.published.add(known)
        self._saved_verdict = await store.get(VERDICT_KEY, Verdict) or Verdict()
        self.accept(self._saved_verdict)

    def _on_entry(self, id: bytes) -> None:
        """An acknowledged leader that was lost may come back from an island, and must then outlast the floor."""
        if (label := self._archive.label(id)) and label.is_archived:
            self._note({key_of(id): label.score})
        elif label and label.retention == Retention.LEADER and key_of(id) in self.published:
            self._ctx.spawn(self._archive.promote([id], Retention.PINNED, COMMIT_DELAY_S))

    def _on_witness(self, witness: Witness, sender: int) -> bool:
        self.on_fresh(self._note(witness.keys), False)
        return True

    def _note(self, keys: Scores) -> Scores:
        """Gives those that have yet to be published."""
        news = {key: score for key, score in keys.items() if not self.published.covers(key, score)}
        self.fresh.update((key, max(score, self.fresh.get(key, score))) for key, score in news.items())
        return news

    def _reconcile_soon(self, peers: list[int], is_mutual: bool) -> None:
        async def reconcile() -> None:
            for peer in peers:
                await self.pull(peer, is_mutual)
            self._is_reconciling = False

        if not self._is_reconciling:
            self._is_reconciling = True
            self._ctx.spawn(reconcile())

    def _on_compare(self, request: CompareKeys, sender: int) -> Compared:
        reply = Compared({}, [], self._verdict if request.verdict != self.edition.verdict else None)
        for span, theirs in request.spans:
            if (ours := self.published.fingerprint_within(span)) == theirs:
                continue
            if len(reply.keys) >= KEYS_PER_REPLY:
                reply.unsettled.append(span)
            elif ours[0] <= LISTED or (not theirs[0] and ours[0] <= KEYS_PER_REPLY):
                reply.keys.update(self.published.scores_within(span))
            else:
                width = (span[1] - span[0] - 1) % KEYS + 1
                cuts = ((span[0] + width * at // BRANCHES) % KEYS for at in range(BRANCHES + 1))
                reply.unsettled.extend(itertools.pairwise(cuts))
        if request.is_mutual and Edition(request.spans[0][1], request.verdict) != self.edition:
            self._reconcile_soon([sender], is_mutual=False)
        return reply

    def _save_soon(self, delay_s: float = COMMIT_DELAY_S) -> None:
        if not self._is_saving and (self._unsaved or self._verdict is not self._saved_verdict):
            self._is_saving = True
            self._ctx.spawn(self._save(delay_s))

    async def _save(self, delay_s: float) -> None:
        """What comes meanwhile follows by the same deadline. What fails is tried again with the next census."""
        due = now() + COMMIT_DELAY_S
        count, keys, verdict = len(self._unsaved), self._last_part + self._unsaved, self._verdict
        parts = [keys[first : first + KEYS_PER_PART] for first in range(0, len(keys), KEYS_PER_PART)] or [[]]
        values: dict[str, object] = {}
        for number, part in enumerate(parts, self._full_parts):
            values[f"{PREFIX}{number}"] = [key for key, _ in part]
            values[f"{SCORES}{number}"] = [score for _, score in part]
        if verdict is not self._saved_verdict:
            values[VERDICT_KEY] = verdict

        def write(connection: sqlite3.Connection) -> bool:
            for name, value in values.items():
                meta.put(connection, name, value)
            return True

        is_saved, self._is_saving = await self._ctx.store.write(write, delay_s), False
        if is_saved:
            del self._unsaved[:count]
            self._full_parts += len(parts) - 1
            self._last_part, self._saved_verdict = parts[-1], verdict
            self._save_soon(max(0.0, due - now()))


def _scored(keys: list[int], scores: Iterable[float]) -> list[tuple[int, float]]:
    """A stored key may have no score. Its holders then publish one."""
    return list(zip(keys, itertools.chain(scores, itertools.repeat(UNKNOWN)), strict=False))
