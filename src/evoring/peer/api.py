"""What clients can ask of a peer. HTTP and the simulator's clients both come through here."""

import asyncio
import contextlib
import functools
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, Concatenate, ParamSpec, TypeVar

import msgspec

from evoring.model import elites, limits, views
from evoring.model.candidate import ID_BYTES, Metrics, Origin, Structure, parse_id, require_weights, structure_id
from evoring.model.checks import check_k
from evoring.model.errors import Conflict, EvoringError, InvalidInput, NotFound, Unsure
from evoring.model.record import Record
from evoring.model.search import StopRules
from evoring.model.winner import winner_of
from evoring.peer import status
from evoring.peer.archive.listing import Entry
from evoring.peer.archive.lookup import Found, Summary
from evoring.peer.inventory import AskCall, AskInventory, AskRecords
from evoring.peer.loans import Loans
from evoring.peer.node import Node
from evoring.peer.peer import Peer
from evoring.peer.reconfiguration.command import Command, revision_of
from evoring.peer.reconfiguration.founding import USED_UP
from evoring.peer.reconfiguration.operator import Operator, RulesPatch
from evoring.peer.replication import history
from evoring.peer.search.lineages import LineageBest, led_by
from evoring.peer.submits import Submit, refuse_if_stopping
from evoring.peer.termination.progress import ProgressSnapshot
from evoring.peer.waiting import in_turn, now, resolve, until, within

P = ParamSpec("P")
T = TypeVar("T")

STATUS_BEST_S = 1.0
FULL_PAGE_PARTS = 4  # so that no step of one holds up the loop for long
FINAL_BEST_S = 8.0  # more, at most
COUNTS_S = 1.0
FINAL_COUNTS_S = 2.0
SLACKS_FOR_COUNTS = 6
COPIES_S = 5.0  # within which a new best has them (P8)
FOUNDING_S = 5.0


def _in_the_node(
    method: Callable[Concatenate["PeerApi", P], Awaitable[T]],
) -> Callable[Concatenate["PeerApi", P], Coroutine[Any, Any, T]]:
    """Runs a request as a task of the node, so that it ends with the node and is never cut short by its client."""

    @functools.wraps(method)
    async def wrapper(api: "PeerApi", /, *args: P.args, **kwargs: P.kwargs) -> T:
        if not api.node.serving:
            raise Unsure("this peer is starting or stopping")
        task = api.node.ctx.spawn(_caught(method(api, *args, **kwargs)))
        ended = task.get_loop().create_future()
        task.add_done_callback(functools.partial(resolve, ended))
        await ended
        if task.cancelled() or task.exception():
            raise Unsure("this peer is stopping")
        if isinstance(result := task.result(), EvoringError):
            raise result
        return result

    return wrapper


def _sheddable(
    method: Callable[Concatenate["PeerApi", P], Awaitable[T]],
) -> Callable[Concatenate["PeerApi", P], Coroutine[Any, Any, T]]:
    """An overloaded peer serves one read at a time, and refuses those that would wait long.

    Reads of the best and the top need no turn, since all that wait share one request.
    """

    @functools.wraps(method)
    async def wrapper(api: "PeerApi", /, *args: P.args, **kwargs: P.kwargs) -> T:
        async with in_turn(api.reads) if api.node.ctx.health.is_overloaded else contextlib.nullcontext():
            return await method(api, *args, **kwargs)

    return wrapper


async def _caught(request: Awaitable[T]) -> T | EvoringError:
    try:
        return await request
    except EvoringError as error:
        return error


def _is_a_member(node: Node) -> bool:
    return not node.ctx.is_applicant and node.ctx.me in node.ctx.config.by_id


class PeerApi:
    def __init__(self, peer: Peer) -> None:
        self.reads = asyncio.Semaphore(1)
        self._peer = peer
        self._loans = Loans()
        self._submits: dict[bytes, asyncio.Task[views.Acknowledged | EvoringError]] = {}
        self._clients: Counter[bytes] = Counter()  # that wait for each submit

    @property
    def node(self) -> Node:
        """Raises Unsure until the disk has been read, since the peer would pass for one of a run that has not begun."""
        node = self._peer.node
        if node.is_replaced:
            raise Unsure("another process has this peer's id, and this one only hands over what it holds")
        if not node.loaded:
            raise Unsure(f"this peer has not read its disk yet: {node.ctx.store.trouble or 'it is starting'}")
        return node

    @property
    def member(self) -> Node:
        if self.node.ctx.is_applicant and self.node.ctx.config.is_started:
            raise Unsure(f"the run has been started, and this peer waits to be let in. {status.LET_IN}")
        if self.node.ctx.is_applicant:
            raise Unsure("this peer knows of no started ring; if the run is new, `evoring start` begins it")
        return self.node

    def _present_member(self) -> Node:
        if not _is_a_member(node := self.member):
            raise Unsure(f"this peer is no longer a member; ask another. {status.LET_IN}")
        return node

    def _restored(self, partial: bool = False) -> Node:
        """Raises Unsure while a backup is being restored, since acknowledged entries would seem not to exist."""
        node = self.member
        if node.ctx.run.fork.restores and node.register.owes_imports and not partial:
            raise Unsure("the run is being restored from its backup; `evoring status` shows how that is going")
        return node

    @_in_the_node
    async def ticket(self, min_peers: int | None = None) -> views.Ticket:
        """Changes nothing. Whoever keeps the first, and starts only with that, founds one ring at most."""
        return views.Ticket((await self.node.joining.founding.ticket(self._least(min_peers))).ticket)

    async def start(self, min_peers: int | None = None, ticket: str | None = None) -> None:
        """Answered once a majority of the founders has saved the first config."""
        await self._found(min_peers, ticket)
        ends = now() + FOUNDING_S
        while self._peer.node.ctx.is_applicant and self._peer.node.ctx.config.epoch <= 1 and now() < ends:
            await asyncio.sleep(0.02)  # an applicant that is given an id goes on as another node
        await self._confirm_the_start()

    def revision(self) -> tuple[int, float]:
        """As far as this peer knows, and since when by the monotonic clock. It is never ahead of the ring's."""
        ctx = self._peer.node.ctx
        return revision_of(ctx.config), ctx.revised_at

    async def stop(self, revision: int | None = None, id: int | None = None) -> None:
        if not self.node.ctx.config.is_started and (await self.ticket()).ticket != USED_UP:
            raise Conflict("the run has not been started; `evoring start` begins it")
        await self._command(Command(revision, id), Operator.stop)

    async def retire(self, *peers: int, revision: int | None = None) -> None:
        await self._command(Command(revision), Operator.retire, list(peers))

    async def drain(self, *peers: int, revision: int | None = None) -> None:
        """Answered once they have begun to leave."""
        await self._command(Command(revision), Operator.drain, list(peers))

    async def recover(self, confirmed: bool = False, revision: int | None = None) -> views.Recovery:
        """Changes nothing unless it is `confirmed`."""
        command = Command(revision)
        if (node := self.node).ctx.config.is_started and not _is_a_member(node):
            await self._require_no_member()
            absent = list(node.ctx.config.everyone)
            lost = views.Lost(uncounted=absent)  # the others have yet to bring what they hold
            if not confirmed:
                return views.Recovery(absent, [], confirmed, lost)
            command.check(node.ctx.config)
            node.joining.stand_in()
            ends = now() + FOUNDING_S
            while not _is_a_member(self._peer.node):  # it goes on as another node
                if now() > ends:
                    raise Unsure("this peer is taking over an absent member's id; try again")
                await asyncio.sleep(0.02)
            done = await self._command(command, Operator.recover, confirmed)
            return views.Recovery(done.given_up, [], confirmed, lost, done.lost_disks)
        return await self._command(command, Operator.recover, confirmed)

    @_in_the_node
    async def _require_no_member(self) -> None:
        await self.node.joining.require_no_member()

    async def set_stop_rules(
        self, rules: StopRules, confirmed: bool = False, revision: int | None = None, id: int | None = None
    ) -> None:
        await self.change_stop_rules(msgspec.structs.asdict(rules), confirmed, revision, id)

    async def change_stop_rules(
        self, patch: RulesPatch, confirmed: bool = False, revision: int | None = None, id: int | None = None
    ) -> None:
        await self._command(Command(revision, id), Operator.change_rules, patch, confirmed)

    async def resume(self, patch: RulesPatch, revision: int | None = None, id: int | None = None) -> None:
        await self._command(Command(revision, id), Operator.resume, patch)

    async def configure(self, settings: dict[str, Any], revision: int | None = None, id: int | None = None) -> None:
        await self._command(Command(revision, id), Operator.configure, settings)

    async def _command(
        self,
        command: Command,
        action: Callable[Concatenate[Operator, Command, P], Awaitable[T]],
        *args: P.args,
        **kwargs: P.kwargs,
    ) -> T:
        async def carry_out(api: PeerApi) -> T:
            command.refuse_if_behind(api.member.ctx.config)
            return await action(api.member.operator, command, *args, **kwargs)

        try:
            return await _in_the_node(carry_out)(self)
        finally:
            command.is_abandoned = True

    @_in_the_node
    async def best(self) -> views.Best:
        best = await self._restored().best.best()
        if best is None:
            raise NotFound("the archive is empty")
        return views.Best(best.id.hex(), self._fitness(best.score), msgspec.json.decode(best.structure))

    async def winner(self) -> views.Winner:
        if winner := self._winner(await self.best()):
            return winner
        raise Unsure("this peer is still catching up after its start; ask another")

    def _winner(self, best: views.Best) -> views.Winner | None:
        """It may fall, so this peer's own copy of the register will do, unless that is from an old or empty disk."""
        node = self._peer.node
        if node.ctx.run.problem.noisy and not node.register.caught_up:
            return None
        contest = node.register.run_state.contest
        measured = contest.winner if contest else None
        is_displaced = measured and (label := node.index.get(measured.id)) and measured.is_displaced_by(label.score)
        return winner_of(None if is_displaced else measured, best, node.ctx.run.problem)

    @_in_the_node
    async def top(self, k: int, partial: bool = False) -> views.Top:
        check_k(k, self.node.ctx.run)
        is_importing = self.node.register.owes_imports  # first, as the import may end meanwhile
        top = await self._restored(partial).leaderboard.top(k, partial)
        listed = [views.Listed(each.id.hex(), self._fitness(each.score), each.is_archived) for each in top.labels]
        return views.Top(listed, top.unreachable, 0 if is_importing else top.exact_to)

    async def front(self, partial: bool = False) -> views.Elites:
        return await self._elites("front", partial)

    async def niches(self, partial: bool = False) -> views.Elites:
        return await self._elites("niches", partial)

    @_in_the_node
    async def _elites(self, kind: elites.Kind, partial: bool) -> views.Elites:
        is_importing = self.node.register.owes_imports
        found = await self._restored(partial).elite_lists.read(kind, partial)
        return msgspec.structs.replace(found, complete=found.complete and not is_importing)

    @_sheddable
    @_in_the_node
    async def lineages(self, k: int) -> views.Lineages:
        check_k(k, self.node.ctx.run)
        register, replies = self._restored().register, await self.node.lineages.top(k)
        unreachable = self.node.listing.unreachable(replies.silent)
        if (bests := replies.answer.bests) and not unreachable and register.run_state.best_rank[0] < bests[0].score:
            # A peer keeps one result for each lineage, so leaving that out would leave out the lineage.
            await within(COPIES_S, until(register.listeners, lambda: register.run_state.best_rank[0] >= bests[0].score))
        best = await self.node.best.best()
        if bests and not unreachable and (best is None or best.score < bests[0].score):
            raise Unsure("the best of a lineage still waits for its copies; try again")
        if best is None:
            return views.Lineages([], unreachable)
        try:
            origin = (await self.node.lookup.find(best.id)).summary.origin
        except NotFound:
            raise Unsure(f"no reachable peer holds the best, {best.id.hex()}") from None
        head = LineageBest(best.score, best.id, origin.lineage if origin else "")
        found = led_by(head, bests)[:k]
        listed = [each.view(self.node.ctx.sign, each.lineage in replies.answer.alive) for each in found]
        return views.Lineages(listed, unreachable)

    @_sheddable
    @_in_the_node
    async def page(self, after: str | None, partial: bool = False) -> views.Page:
        entries, has_more, unreachable = await self._restored(partial).listing.page(
            parse_id(after) if after else b"", partial
        )
        return views.Page(self._listed(entries), unreachable, entries[-1].id.hex() if has_more else None)

    @_sheddable
    @_in_the_node
    async def full_page(self, after: str | None, partial: bool = False) -> views.FullPage:
        entries, has_more, unreachable = await self._restored(partial).listing.page(
            parse_id(after) if after else b"", partial, FULL_PAGE_PARTS
        )
        summaries = await self.node.lookup.summaries([entry.label for entry in entries])
        read = list(zip(entries, summaries, strict=False))
        for id in (entry.id for entry, summary in read if entry.archived and not summary):  # these are never displaced
            raise Unsure(f"the peers that hold {id.hex()} stopped answering")
        listed = [
            views.Described(*_fields(entry.id, entry.archived and is_the_same, summary), **_traits(summary))
            for entry, summary in read
            if summary
            for is_the_same in [entry.precedence == summary.precedence(self.node.ctx.sign)]
        ]
        return views.FullPage(
            listed, unreachable, read[-1][0].id.hex() if has_more or len(read) < len(entries) else None
        )

    async def get(self, id: str, local: bool = False) -> views.Entry:
        key, node = parse_id(id), self._restored(local)
        found = None if local else node.lookup.remembered(key, node.index.get(key))
        found = found or await self._find(key, local)
        return views.Entry(
            *_fields(key, found.archived, found.summary), sorted(found.holders), **_traits(found.summary)
        )

    @_sheddable
    @_in_the_node
    async def _find(self, id: bytes, local: bool) -> Found:
        lookup = self.member.lookup
        return await (lookup.find_here(id) if local else lookup.find_and_remember(id, self.node.index.get(id)))

    async def weights(self, id: str, local: bool = False) -> bytes | Record:
        """The record, if they are a bundle."""
        record = await self.record(id, local)
        require_weights((body := record.open()).metrics)
        return record if body.bundle else body.weights

    @_sheddable
    @_in_the_node
    async def record(self, id: str, local: bool = False) -> Record:
        key, lookup = parse_id(id), self._restored(local).lookup
        return await lookup.fetch_found(key, await (lookup.find_here(key) if local else lookup.find(key)))

    async def record_naming(self, name: bytes, ref: bytes, peer: int | None) -> Record:
        """An entry, or else any record on that peer's disk. A client's word for what a bundle is would not do."""
        if record := self._loans.record_of(name):
            return record
        id = ref[:ID_BYTES]
        if peer is None and _names(usual := await self.record(id.hex()), name):
            return usual
        # If it was evaluated twice with one fitness, the holders differ until repair has compared them.
        for holder in (await self._find(id, False)).holders if peer is None else [peer]:
            for record in msgspec.msgpack.decode(await self.holdings(holder, [ref]), type=list[Record]):
                if _names(record, name):
                    return record
        raise NotFound(f"the ring no longer has those weights of {id.hex()}")

    @_in_the_node
    async def part_of(self, record: Record, offset: int, size: int) -> bytes:
        """Of its bundle's file. Empty while that is on its way to this peer."""
        assert record.bundle
        return await self._loans.read(self.node.ctx, record, record.bundle, offset, size)

    async def submit(self, structure: Structure) -> views.Acknowledged:
        """If the last client that waits for it leaves, it is dropped, unless its evaluation has begun."""
        id = structure_id(structure)
        self._clients[id] += 1
        try:
            return await self._join_submit(id, structure)
        finally:
            self._clients -= Counter([id])
            if id in self._submits and id not in self._clients and self._peer.node.serving:
                self.node.breeder.withdraw_submit(id)

    @_in_the_node
    async def _join_submit(self, id: bytes, structure: Structure) -> views.Acknowledged:
        refuse_if_stopping(self.member)
        if id not in self._submits:
            if len(self._submits) >= limits.SUBMITS_IN_FLIGHT:
                raise Unsure(f"this peer already has {limits.SUBMITS_IN_FLIGHT} submits in flight; try another")
            submit = Submit(self.node, id, msgspec.json.encode(structure), lambda: id in self._clients)
            self._submits[id] = self.node.ctx.spawn(_caught(submit.run()))
            self._submits[id].add_done_callback(lambda _: self._submits.pop(id))
        if isinstance(result := await self._submits[id], EvoringError):
            raise result
        return result

    async def status(self, read_best: bool = True, of_a_member: bool = False) -> views.Status:
        """A peer that is no member tells what it knows, which is not the ring's counts. With `of_a_member` it refuses,
        as it does after the finish, when its counts would pass for the last."""
        best = await within(STATUS_BEST_S, _caught(self.best())) if read_best else None
        if read_best and best is None and self.node.register.finished:  # the read may be waiting for slow syncs
            best = await within(min(FINAL_BEST_S, 2 * self.node.ctx.store.patience_s), _caught(self.best()))
        await self._refresh_the_counts()
        node = self._present_member() if of_a_member or self.node.register.finished else self.node
        found = status.of_ring(node, None, best_refused=isinstance(best, Unsure))
        return self.with_best(found, best if isinstance(best, views.Best) else None)

    def with_best(self, found: views.Status, best: views.Best | None) -> views.Status:
        if best is None or not (winner := self._winner(best)):
            return found
        return msgspec.structs.replace(found, best=views.Ranked(best.id, best.fitness), winner=winner)

    async def _refresh_the_counts(self) -> None:
        node = self.node
        if node.serving and not node.ctx.is_applicant and node.census.is_due:
            patience_s = FINAL_COUNTS_S + SLACKS_FOR_COUNTS * node.ctx.health.slack_s
            refresh = _in_the_node(lambda api: api.node.census.refresh())
            await within(patience_s if node.register.finished else COUNTS_S, _caught(refresh(self)))

    @_sheddable
    @_in_the_node
    async def history_sizes(self, peer: int) -> dict[str, int]:
        return await self.member.history.ask(peer, history.ListHistory())

    async def history(self, peer: int, pattern: str) -> dict[str, bytes]:
        return await self.member.history.ask(peer, history.FindHistory(pattern))

    @_sheddable
    @_in_the_node
    async def holdings(self, peer: int, refs: list[bytes] | None, with_all_keys: bool = False) -> bytes:
        """For a backup: that peer's inventory, or else those of its records, as MessagePack."""
        return await self.member.inventories.ask(
            peer, AskInventory(with_all_keys) if refs is None else AskRecords(refs)
        )

    @_sheddable
    @_in_the_node
    async def files_of_the_call(self, peer: int) -> bytes:
        return await self.member.inventories.ask(peer, AskCall())

    @property
    def is_finished(self) -> bool:
        return self._peer.finished.is_set()

    async def wait_for_finish(self, timeout_s: float) -> None:
        await within(timeout_s, self._peer.finished.wait())

    async def this_peer(self) -> views.ThisPeer:
        return status.of_peer(self.node)

    async def ring(self, of_a_member: bool = False) -> views.Ring:
        node = self.member if of_a_member else self.node
        await self._refresh_the_counts()
        return status.of_members(node, None if node.progress.is_whole else await self._all_rows())

    @_in_the_node
    async def _all_rows(self) -> ProgressSnapshot:
        return await self.node.census.table()

    async def islands(self) -> views.Islands:
        islands = (self.member if self.node.ctx.config.is_started else self.node).state.islands
        members = (islands.members(island) for island in range(islands.count))
        return views.Islands([[views.Ranked(each.id.hex(), each.fitness) for each in island] for island in members])

    def _least(self, min_peers: int | None) -> int:
        if min_peers is not None and not 1 <= min_peers <= limits.PEERS:
            raise InvalidInput(f"min_peers must be from 1 to {limits.PEERS}")
        return min_peers or self.node.ctx.run.peers

    @_in_the_node
    async def _found(self, min_peers: int | None, ticket: str | None) -> None:
        await self.node.joining.founding.start(self._least(min_peers), ticket)

    @_in_the_node
    async def _confirm_the_start(self) -> None:
        if self.member.ctx.config.epoch <= 1:
            await self.node.register.decide()
            self.node.token.make_first()

    def _fitness(self, score: float) -> float:
        return score * self.node.ctx.sign + 0.0

    def _listed(self, entries: list[Entry]) -> list[views.Listed]:
        return [views.Listed(entry.id.hex(), self._fitness(entry.score), entry.archived) for entry in entries]


def _traits(summary: Summary) -> dict[str, Any]:
    is_paid = (origin := summary.origin) and (origin.cost or origin.notes)
    paid = {"cost": origin.cost, "notes": origin.notes} if origin and is_paid else {}
    return paid | ({"objectives": traits.objectives, "niche": traits.niche} if (traits := summary.traits) else {})


def _fields(
    id: bytes, archived: bool, summary: Summary
) -> tuple[str, float, bool, Structure, Metrics, list[str], Origin | None]:
    parents = [parent.hex() for parent in summary.parents]
    return (
        id.hex(),
        summary.fitness,
        archived,
        msgspec.json.decode(summary.structure),
        summary.metrics,
        parents,
        summary.origin,
    )


def _names(record: Record, name: bytes) -> bool:
    return record.is_intact() and record.bundle is not None and record.bundle.name == name
