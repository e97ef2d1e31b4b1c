"""A synchronous client of a ring's HTTP API. Every call is safe to repeat, so a failed one moves to the next peer."""

import itertools
import numbers
import os
import secrets
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, Self, TypeVar

import msgspec

from evoring.model import views
from evoring.model.candidate import Candidate, Structure, canonical, parse_id
from evoring.model.errors import (
    Conflict,
    Deadly,
    EvaluationFailed,
    EvoringError,
    InvalidInput,
    NoRoom,
    NotFound,
    NotRepeated,
    OtherVersion,
    Outdated,
    Rescored,
    Unsure,
)
from evoring.model.files import load_run
from evoring.model.gaps import Count
from evoring.model.history import History, Store
from evoring.model.limits import NO_REVISION
from evoring.model.record import Bundle, Record
from evoring.model.search import Objectives, Run, StopRules, rescorings_before
from evoring.model.tickets import Tickets
from evoring.system.bundles.copies import Copies
from evoring.system.bundles.unread import candidate_of, save_current, save_files, save_weights
from evoring.web.link import Dropped, Endpoint, Link, Request
from evoring.web.project import InUse

T = TypeVar("T")
AnyPage = TypeVar("AnyPage", views.Page, views.FullPage)

_RETRY_PAUSE_S = 0.25
_REASONS_SHOWN = 5
_STOP = Request("POST", "/v1/stop", commands=True)
_PARTIAL = "&partial=true"
_MEMBER = "?member=true"
_MOST_DROPS = 3
_MOST_DROPS_OF_A_COMMAND = 2  # it takes seconds, so two are no chance
_REVISIONS_REMEMBERED = 128  # 64 commands. The ring keeps 256 ids, but those of stops make no revision
_LONGEST_TIMEOUT_S = 1e6
_PROBES = 64
_PROBE_S = 2.0
_FINAL_ERRORS: dict[int, type[EvoringError]] = {
    400: InvalidInput,
    403: InvalidInput,
    409: Conflict,
    413: InvalidInput,
    422: EvaluationFailed,
    507: NoRoom,
}


def dashboard_link(run: Run, address: str) -> str:
    """The link that opens the dashboard of the peer at HOST:PORT. It lets its holder read, and change nothing.

    The peer gives the key, which opens nothing once that process has ended. If it does not answer, the link has none.
    """
    url = Endpoint.parse(address).url
    with suppress(EvoringError), Client(run, address) as client:
        return f"{url}/?key={client._read('/v1/keys', _Keys).link}"
    return f"{url}/"


class _Keys(msgspec.Struct):
    link: str


class Tries:
    """What all tries of one command share."""

    def __init__(self) -> None:
        self.id = 1 + secrets.randbits(52)
        self.revision = NO_REVISION  # to name in the next
        self.unrefused: list[int] = []  # the revisions of those that may have taken effect


class Client:
    """Talks to whichever of `addresses` (each an HTTP HOST:PORT) answers, and stays with it. Threads may share one.

    A peer gets `timeout_s` to answer. When every peer has failed or is unsure, the call raises `Unsure`, at once or
    after trying them again for `patience_s`. So does one that several peers went down over.
    """

    def __init__(
        self,
        run: Run | str | os.PathLike[str],
        addresses: str | Sequence[str],
        *,
        timeout_s: float = 15.0,
        patience_s: float = 0.0,
    ) -> None:
        self.run = run if isinstance(run, Run) else load_run(Path(run))
        self.run_id = self.run.run_id  # of the latest run that has answered; `update --rescore` begins another
        self._bound_to: str | None = None  # the id of the only run that may answer; empty: the first that does
        self.folder = None if isinstance(run, Run) else Path(run).absolute().parent
        listed = [addresses] if isinstance(addresses, str) else addresses
        if not listed:
            raise InvalidInput("give the HTTP address of at least one peer, as HOST:PORT")
        if not timeout_s > 0:
            raise InvalidInput(f"timeout_s must be above 0, not {timeout_s}")
        self._timeout_s = min(timeout_s, _LONGEST_TIMEOUT_S)
        self._point_at(listed)
        self._patience_s = patience_s
        self.tries: Tries | None = None  # for a caller that itself repeats one command, with new clients
        self.locate: Callable[[], Sequence[str]] | None = None  # gives the addresses anew before each further try

    def _point_at(self, addresses: Sequence[str]) -> None:
        self._links = [Link(self.run, Endpoint.parse(address), self._timeout_s) for address in addresses]
        self._current = self._links[0]

    def bind(self, run_id: str = "") -> Self:
        """Makes every call raise Rescored once another run answers than this one, or than the next that answers."""
        self._bound_to = run_id
        return self

    def answering_run(self) -> Run:
        """The client's run, with the id, the problem and the objectives of the one that has answered last."""
        if self.run_id == self.run.run_id:
            return self.run
        found = self._read("/v1/overview", _Description)
        aims: Objectives = {each.name: "maximize" if each.sign > 0 else "minimize" for each in found.subject.objectives}
        problem = msgspec.structs.replace(
            self.run.problem,
            factory=found.problem,
            direction=next(iter(aims.values())),
            objectives={} if list(aims) == ["fitness"] else aims,
            niches=found.subject.niches,
            noisy=self.run.problem.noisy if found.is_noisy is None else found.is_noisy,
        )
        return msgspec.structs.replace(self.run, run_id=found.run_id, problem=problem, identity=found.identity)

    @property
    def address(self) -> str:
        """The peer that answered last, and will be asked first."""
        return self._current.endpoint.address

    def ticket(self, min_peers: int | None = None) -> str:
        """Names the one process that may found the ring. Keep the first, and give it to every `start`."""
        request = Request("POST", "/v1/ticket", _encode({"min_peers": min_peers}), is_harmless=True)
        return _decode(self._call(request), views.Ticket).ticket

    def start(self, min_peers: int | None = None, ticket: str | None = None, *, anew: bool = False) -> None:
        """Begins the run.

        With `min_peers`, it begins with the peers that are there, once there are that many. Unless a `ticket` is given,
        one is kept in `folder`. Raises Conflict if the run was started before and these peers know nothing of that;
        with `anew`, the run then begins again.
        """
        if ticket or not self.folder:
            body = _encode({"min_peers": min_peers, "ticket": ticket, "anew": anew})
            self._call(Request("POST", "/v1/start", body, is_harmless=True))
            return
        tickets = Tickets(self.folder, self.run.run_id)
        if count := tickets.count():
            try:
                self.start(min_peers, tickets.read(count - 1))
            except Conflict:
                if not anew:
                    raise
            else:
                return
        self.start(min_peers, tickets.keep(count, self.ticket(min_peers)))

    def stop(self) -> None:
        self._call(_STOP)

    def retire(self, peer: int, *others: int) -> None:
        """Give up on peers that are down."""
        self._call(_change("POST", "/v1/retire", {"peers": [peer, *others]}))

    def drain(self, peer: int, *others: int) -> None:
        """Asks peers to hand over their data and leave.

        It returns once they have begun; they have left when `status().members` lacks them.
        """
        self._call(_change("POST", "/v1/drain", {"peers": [peer, *others]}))

    def recover(self, *, confirm: bool = False) -> views.Recovery:
        """Whom a ring without a majority would give up, and what that would lose. With `confirm`, it does so.

        Raises Conflict if one of them answers this client: the network is then split, and they are not gone.
        """
        plan = _decode(self._call(Request("POST", "/v1/recover")), views.Recovery)
        given_up = set(plan.given_up)
        if alive := self.answering([each for each in self.ring().members if each.id in given_up]):
            raise Conflict(
                f"peer {alive.id} answers at {alive.http}, though {self.address} cannot reach it, so the network is "
                "split. Mend it, or stop the peers that are to be given up"
            )
        if not confirm:
            return plan
        done = _decode(self._call(Request("POST", "/v1/recover?confirm=1", commands=True)), views.Recovery)
        # A try whose answer was lost may have done it, and the counts went with the members.
        return done if done.given_up else msgspec.structs.replace(plan, members=done.members, confirmed=True)

    def set_stop_rules(self, rules: StopRules, *, confirm: bool = False) -> None:
        """Replace all the stop rules. Rules that would end the run at once need `confirm`."""
        self._call(_change("PUT", f"/v1/stop-rules?confirm={bool(confirm):d}", msgspec.structs.asdict(rules)))

    def change_stop_rules(self, changes: Mapping[str, float | None], *, confirm: bool = False) -> StopRules:
        """Change only the rules that are named; None removes one. Gives all the rules that then apply."""
        return _decode(
            self._call(_change("PATCH", f"/v1/stop-rules?confirm={bool(confirm):d}", dict(changes))), StopRules
        )

    def continue_run(self, changes: Mapping[str, float | None] | None = None) -> StopRules:
        """Take up a finished run again, with its stop rules changed as by `change_stop_rules`."""
        return _decode(self._call(_change("POST", "/v1/continue", dict(changes or {}))), StopRules)

    def configure(self, settings: Mapping[str, Any]) -> dict[str, Any]:
        """Change settings by their dotted names. Gives all that have been changed in this run."""
        return _decode(self._call(_change("PATCH", "/v1/settings", dict(settings))), dict[str, Any])

    def best(self) -> views.Best:
        return self._read("/v1/best", views.Best)

    def winner(self) -> views.Winner:
        """The best by repeats if the fitness is noisy, and otherwise the best."""
        return self._read("/v1/winner", views.Winner)

    def top(self, k: int = 10, *, partial: bool = False) -> views.Top:
        """The best k candidates. With `partial`, a peer without a majority answers too, and calls no rank exact."""
        return self._read(f"/v1/top?k={_count(k)}{_PARTIAL * partial}", views.Top)

    def front(self, *, partial: bool = False) -> views.Elites:
        """The Pareto front, in the order of the first objective. `partial` is as for `top`."""
        return self._elites("front", partial)

    def niches(self, *, partial: bool = False) -> views.Elites:
        """The best of each cell that has a result."""
        return self._elites("niches", partial)

    def _elites(self, kind: str, partial: bool) -> views.Elites:
        """A peer describes only what it can read quickly. One that is displaced or out of reach stays undescribed."""
        found = self._read(f"/v1/{kind}{'?partial=true' * partial}", views.Elites)
        members, run_id = {each.id: each for each in found.candidates}, self.run_id
        lacking = {id for id, each in members.items() if each.structure is msgspec.UNSET}
        pages = self.full_pages(partial=partial) if lacking else ()
        entries = {entry.id: entry for page in pages for entry in page.candidates if entry.id in lacking}
        for id in lacking:
            with suppress(NotFound, Unsure):
                entry = entries.get(id) or self.get(id)
                results = {(each.fitness, each.objectives, each.niche) for each in (entry, members[id])}
                metrics = entry.metrics if len(results) == 1 else msgspec.UNSET  # its id may name a better one by now
                members[id] = msgspec.structs.replace(members[id], structure=entry.structure, metrics=metrics)
        return self._of(run_id, msgspec.structs.replace(found, candidates=list(members.values())))

    def lineages(self, k: int = 10) -> views.Lineages:
        """The best of each of the k leading lineages."""
        return self._read(f"/v1/lineages?k={_count(k)}", views.Lineages)

    def page(self, after: str | None = None) -> views.Page:
        return self._read(_page_path(after), views.Page)

    def pages(self, *, partial: bool = False) -> Iterator[views.Page]:
        """The whole archive and leaderboard. Each page says how many peers could not be asked.

        If that is most of them it raises Unsure, unless a `partial` listing will do.
        """
        return self._pages(_PARTIAL * partial, views.Page)

    def full_pages(self, *, partial: bool = False) -> Iterator[views.FullPage]:
        """Like `pages`, with each entry's structure, metrics and parents."""
        return self._pages("&full=true" + _PARTIAL * partial, views.FullPage)

    def archive(self) -> Iterator[views.Listed]:
        """Every entry that a reachable peer holds, each once."""
        for page in self.pages():
            yield from page.candidates

    def get(self, id: str, local: bool = False) -> views.Entry:
        return self._read(_candidate_path(id, "", local), views.Entry)

    def weights(self, id: str, local: bool = False) -> bytes:
        return self._call(Request("GET", _candidate_path(id, "/weights", local), is_slow=True))

    def candidate(self, id: str, local: bool = False) -> Candidate:
        """The candidate with this id. Large `weights` or `files` are fetched when they are first used."""
        encoded = self._call(Request("GET", _candidate_path(id, "/record", local)))
        record = msgspec.msgpack.decode(encoded, type=Record)
        return candidate_of(record, lambda bundle: self._copies_of(record, bundle))

    def save_weights(self, id: str, path: str | os.PathLike[str]) -> None:
        """Writes a candidate's weights to a file, without holding them in memory."""
        save_current(save_weights, lambda: self.candidate(id), Path(path))

    def save_files(self, id: str, path: str | os.PathLike[str]) -> None:
        """Writes a candidate's files to a new or empty folder."""
        save_current(save_files, lambda: self.candidate(id), Path(path))

    def _copies_of(self, record: Record, bundle: Bundle, query: str = "") -> Copies:
        """Each chunk is a call of its own, so a download goes on at another peer if one fails."""
        path = f"/v1/bundles/{bundle.name.hex()}?ref={record.ref.hex()}{query}"

        def read(offset: int, size: int) -> bytes:
            while not (part := self._call(Request("GET", f"{path}&offset={offset}&size={size}"))):
                continue  # that peer is still fetching it
            return part

        return Copies(bundle, [read])

    def submit(self, structure: Structure) -> views.Acknowledged:
        """Has the ring evaluate and archive a structure.

        The call waits for as long as the peer shows that it is alive.
        """
        canonical(structure)  # refuses what JSON would silently change, such as NaN
        body = msgspec.json.encode({"structure": structure}, enc_hook=_built_in)
        return _decode(self._call(Request("POST", "/v1/candidates", body, evaluates=True)), views.Acknowledged)

    def status(self, *, member: bool = False) -> views.Status:
        """The state of the run.

        With `member`, peers that have not joined are passed over, as they know nothing of it.
        """
        return self._read("/v1/status" + _MEMBER * member, views.Status)

    def status_at_the_finish(self, within_s: int) -> views.Status:
        """The status once the run has finished, or after `within_s`, which is at most 60.

        A peer answers this call before it exits. The client's `timeout_s` must be longer than `within_s`.
        """
        return self._read(f"/v1/overview?wait_s={within_s}", _Overview).status

    def ring(self, *, member: bool = False) -> views.Ring:
        return self._read("/v1/ring" + _MEMBER * member, views.Ring)

    def failures(self) -> views.Failures:
        """The failed evaluations of all peers, by cause."""
        return self._read("/v1/failures", views.Failures)

    def history(self) -> History:
        """The history, which streams every evaluation when iterated. Afterwards its `notes` say what is missing."""
        total, run_id = self.status(member=True).evaluations, self.run_id
        members = sorted(self._of(run_id, self.ring(member=True)).members, key=lambda each: each.id)
        counts = {each.id: Count(each.evaluations, each.session, each.session_evaluations) for each in members}
        stores = [self._history_of(each.id) for each in members]
        forgotten = {each.id: each.forgotten_evaluations for each in members}
        if run_id != self.run.run_id:
            return History(stores, counts, total, forgotten=forgotten)
        return History(stores, counts, total, self.run.format_at_init, self.run.fork.restores, forgotten)

    def _history_of(self, peer: int) -> Store:
        path, run_id = f"/v1/peers/{peer}/history", self.run_id

        def sizes() -> dict[str, int]:
            files = self._of(run_id, self._read(path, views.HistoryFiles))
            return dict(zip(files.names, files.sizes, strict=True))

        def read(name: str) -> bytes:
            return self._of(run_id, self._call(Request("GET", f"{path}?file={name}")))

        return Store(f"peer {peer}", sizes, read)

    def this_peer(self) -> views.ThisPeer:
        return self._read("/v1/peer", views.ThisPeer)

    def in_use(self) -> InUse:
        return self._read("/v1/peer/snapshot", InUse)

    def islands(self) -> views.Islands:
        return self._read("/v1/peer/islands", views.Islands)

    def metrics(self) -> str:
        """One peer's metrics, as Prometheus text."""
        return self._call(Request("GET", "/metrics")).decode()

    def answering(self, members: list[views.Member]) -> views.Member | None:
        """Asks a sample of these members directly, and gives one that answers."""
        from concurrent.futures import ThreadPoolExecutor

        def answers(member: views.Member) -> bool:
            with suppress(EvoringError), Client(self.run, member.http or [], timeout_s=_PROBE_S) as peer:
                return peer.this_peer().id == member.id
            return False

        sample = members[:: len(members) // _PROBES + 1]
        with ThreadPoolExecutor(_PROBES) as threads:
            return next(itertools.compress(sample, threads.map(answers, sample)), None)

    def close(self) -> None:
        for link in self._links:
            link.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _read(self, path: str, view: type[T]) -> T:
        return _decode(self._call(Request("GET", path)), view)

    def _pages(self, options: str, view: type[AnyPage]) -> Iterator[AnyPage]:
        page, run_id = self._read(_page_path(None) + options, view), self.run_id
        yield page
        while page.next is not None:
            yield (page := self._of(run_id, self._read(_page_path(page.next) + options, view)))

    def _of(self, run_id: str, answer: T) -> T:
        """For an answer that goes with earlier ones of that run."""
        if self.run_id != run_id:
            raise Rescored(self.run_id)
        return answer

    def _call(self, request: Request) -> bytes:
        deadline, dropped_by, tries = time.monotonic() + self._patience_s, list[str](), self.tries or Tries()
        if request.commands:  # however often it is sent, it takes effect once
            request = _with_query(request, "command", tries.id)
        while True:
            try:
                return self._ask_each(request, dropped_by, tries)
            except Unsure as error:
                if time.monotonic() >= deadline or isinstance(error, NotRepeated):
                    raise
            time.sleep(_RETRY_PAUSE_S)
            if self.locate:
                self.close()
                with suppress(EvoringError):  # their folder may be away just now
                    self._point_at(self.locate())

    def _exchange(self, link: Link, request: Request, tries: Tries) -> tuple[int, bytes]:
        """A command names the run's revision, so one that this client gives up on is void after a later one."""
        if not request.commands:
            return link.exchange(request)
        while True:
            tries.unrefused.append(tries.revision)
            status, body = link.exchange(_with_query(request, "revision", tries.revision))
            if status != 412 or not isinstance(refusal := _refusal(status, body), Outdated):
                return status, body
            self._follow_the_run(link.run_id or self.run_id)  # before the command can take effect in another run
            if refusal.revision > min(tries.unrefused) + _REVISIONS_REMEMBERED:
                raise NotRepeated(
                    "the ring has had so many other commands meanwhile that it cannot tell whether this one took "
                    "effect. If it is still wanted, repeat it"
                )
            if refusal.revision == tries.unrefused.pop():
                raise Unsure(str(refusal))
            tries.revision = refusal.revision

    def _follow_the_run(self, answering: str) -> None:
        """A machine that has missed a rescoring still answers to the keys, with old scores."""
        if rescorings_before(answering) < rescorings_before(self.run_id):
            raise Unsure(f"it is still of the run {answering}, which has been rescored")
        if rescorings_before(answering):
            if self._bound_to and answering != self._bound_to:
                raise Rescored(answering)
            self.run_id = answering

    def _ask_each(self, request: Request, dropped_by: list[str], tries: Tries) -> bytes:
        failures: list[tuple[str, EvoringError]] = []
        links, current = self._links, self._current
        first = links.index(current) if current in links else 0
        for link in (*links[first:], *links[:first]):
            try:
                status, body = self._exchange(link, request, tries)
                self._follow_the_run(link.run_id or self.run_id)
            except NotRepeated:
                raise
            except (Unsure, InvalidInput) as error:
                failures.append((link.endpoint.address, error))
                if isinstance(error, Dropped) and not request.is_harmless:
                    self.close()  # only a new connection shows that a peer was up when it was sent the request
                    dropped_by.append(link.endpoint.address)
                    _refuse_if_deadly(request, dropped_by)
                continue
            if status == 200:
                self._current, self._bound_to = link, self.run_id if self._bound_to == "" else self._bound_to
                return body
            refusal = _refusal(status, body)
            # A peer that is done refuses submits, and one that knows of no start refuses to stop. Another may not.
            is_local = isinstance(refusal, Conflict) and (
                request.evaluates or request.path.startswith(f"{_STOP.path}?")
            )
            if not isinstance(refusal, Unsure) and not is_local:
                self._current = link
                raise refusal
            failures.append((link.endpoint.address, refusal))
        raise _summary(failures)


class _Overview(msgspec.Struct):
    status: views.Status


class _Objective(msgspec.Struct):
    name: str
    sign: int


class _Subject(msgspec.Struct):
    objectives: list[_Objective]
    niches: tuple[int, ...]


class _Description(msgspec.Struct):
    run_id: str
    problem: str
    identity: dict[str, str]
    subject: _Subject
    is_noisy: bool | None = None  # None: the peer does not say


class _Refusal(msgspec.Struct):
    message: str
    unreachable: tuple[int, ...] = ()
    revision: int = 0


def _change(method: str, path: str, body: object) -> Request:
    return Request(method, path, _encode(body), commands=True)


def _with_query(request: Request, name: str, value: int) -> Request:
    return request._replace(path=f"{request.path}{'&' if '?' in request.path else '?'}{name}={value}")


def _encode(body: object) -> bytes:
    try:
        plain = msgspec.to_builtins(body, enc_hook=_built_in)
    except TypeError as error:
        raise InvalidInput(f"a request is JSON: {error}") from None
    canonical(plain)  # JSON would turn an infinite limit into null, which removes the rule
    return msgspec.json.encode(plain)


def _built_in(value: object) -> object:
    """Converts a number or a string of another type, such as numpy's, to the built-in type."""
    if isinstance(value, numbers.Real):
        return int(value) if isinstance(value, numbers.Integral) else float(value)
    if isinstance(value, str):
        return "".join(value)
    raise InvalidInput(f"a request is JSON, which has no {type(value).__name__}")


def _count(k: object) -> int:
    if not isinstance(k, numbers.Integral) or abs(count := int(k)) > 2**53:
        raise InvalidInput("k is a whole number of candidates")
    return count


def _refuse_if_deadly(request: Request, dropped_by: list[str]) -> None:
    if len(dropped_by) >= (_MOST_DROPS_OF_A_COMMAND if request.commands else _MOST_DROPS):
        cause = "its evaluation may kill them, as by using up their memory" if request.evaluates else "it may be why"
        raise Deadly(
            f"the peers at {', '.join(dropped_by)} went down while they served this request, and {cause}. "
            "It is sent to no more of them; see their logs before you repeat it"
        )


def _page_path(after: str | None) -> str:
    return f"/v1/candidates?after={'' if after is None else parse_id(after).hex()}"


def _candidate_path(id: str, part: str, local: bool) -> str:
    return f"/v1/candidates/{parse_id(id).hex()}{part}{'?local=true' if local else ''}"


def _decode(body: bytes, view: type[T]) -> T:
    try:
        return msgspec.json.decode(body, type=view)
    except msgspec.DecodeError as error:
        raise EvoringError(f"the answer is not that of an evoring peer of this version: {error}") from None


def _refusal(status: int, body: bytes) -> EvoringError:
    try:
        refusal = msgspec.json.decode(body, type=_Refusal)
    except (msgspec.DecodeError, UnicodeError):
        return Unsure(f"it answered {status}, and not as an evoring peer does")
    if status == 404 and refusal.message.endswith("in this API"):  # in every release, the answer to an unknown path
        return OtherVersion("the ring's version of evoring lacks this request. Upgrade the ring, or use its version")
    if status == 404:
        return NotFound(refusal.message, refusal.unreachable)
    if status == 412:
        return Outdated(refusal.revision)
    return _FINAL_ERRORS.get(status, Unsure)(refusal.message)


def _summary(failures: list[tuple[str, EvoringError]]) -> EvoringError:
    """One error for a call that no peer served. It is Unsure if trying again might help."""
    kinds = {type(error) for _, error in failures}
    if kinds == {Conflict}:
        return failures[0][1]
    by_reason: dict[str, list[str]] = {}
    for address, error in failures:
        by_reason.setdefault(str(error), []).append(address)
    reasons = [
        f"{first}{f' and {len(others)} more' if others else ''}: {reason}"
        for reason, (first, *others) in by_reason.items()
    ]
    return (InvalidInput if kinds == {InvalidInput} else Unsure)("; ".join(reasons[:_REASONS_SHOWN]))
