"""Which call of the peer each request makes. Requests that arrive here have shown a token."""

import asyncio
import codecs
import functools
import hmac
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, TypeVar, cast

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError

from evoring.model import limits as model_limits
from evoring.model import views
from evoring.model.candidate import Structure, parse_id
from evoring.model.errors import EvoringError, InvalidInput, NotFound
from evoring.model.history import FAILURES
from evoring.model.record import REF_BYTES, Record
from evoring.model.search import Run, StopRules
from evoring.model.tickets import Tickets
from evoring.system.bundles.format import CHUNK_BYTES
from evoring.web import ancestors, dashboard, last_look, late, limits, logs, project
from evoring.web.answers import Refused, answer, as_json
from evoring.web.budget import Budget
from evoring.web.bundles import send_files, send_weights
from evoring.web.commands import under_a_revision
from evoring.web.connections import Connection
from evoring.web.downloads import Downloads
from evoring.web.history import HistoryReader
from evoring.web.sampler import Sampler

if TYPE_CHECKING:
    from evoring.peer.api import PeerApi

T = TypeVar("T")
Handler = Callable[[web.BaseRequest], Awaitable[web.StreamResponse]]

_DEFAULT_TOP_K = 10
_POLL_FAN_OUT = 24
_USUAL_PAGE_ROWS = 2000
_LONGEST_WAIT_S = 60
_MOST_GENERATIONS = 32
_PAGE_LINEAGES = 20


class _Submission(msgspec.Struct, forbid_unknown_fields=True):
    structure: Structure


class _Start(msgspec.Struct, forbid_unknown_fields=True):
    min_peers: int | None = None
    ticket: Annotated[str, msgspec.Meta(max_length=300)] | None = None
    anew: bool = False


class _Peers(msgspec.Struct, forbid_unknown_fields=True):
    peers: Annotated[list[int], msgspec.Meta(min_length=1, max_length=model_limits.PEERS)]


class Routes:
    def __init__(self, api: "PeerApi", run: Run, budget: Budget, in_use: project.InUse, sender: project.Sender) -> None:
        self.closing = asyncio.Event()
        self._api = api
        self._in_use, self._sender = in_use, sender
        self._budget = budget
        self.pages_budget = Budget(min(budget.share, limits.MOST_LISTING_SHARE), limits.BURST_S)
        self._poll_price_s = min(run.peers or _POLL_FAN_OUT, _POLL_FAN_OUT) * limits.POLLED_PEER_PRICE_S
        self._run = run
        self._history = HistoryReader(api, budget)
        self._sampler = Sampler(api, budget)
        self._downloads = Downloads()
        self._pages_waiting = 0
        # A * stands for the third part of the path.
        self._table: dict[str, dict[str, Handler]] = {
            "/": {"GET": self._dashboard},
            "/metrics": {"GET": self._metrics},
            "/v1/best": {"GET": _plain(api.best)},
            "/v1/winner": {"GET": _plain(api.winner)},
            "/v1/top": {"GET": self._top},
            "/v1/front": {"GET": functools.partial(self._elites, api.front)},
            "/v1/niches": {"GET": functools.partial(self._elites, api.niches)},
            "/v1/lineages": {"GET": self._lineages},
            "/v1/candidates": {"GET": self._page, "POST": self._submit},
            "/v1/candidates/*": {"GET": self._get},
            "/v1/candidates/*/weights": {"GET": self._weights},
            "/v1/candidates/*/files": {"GET": self._files},
            "/v1/candidates/*/ancestors": {"GET": self._ancestors},
            "/v1/candidates/*/record": {"GET": self._record},
            "/v1/bundles/*": {"GET": self._bundle},
            "/v1/status": {"GET": self._status},
            "/v1/overview": {"GET": self._overview},
            "/v1/ring": {"GET": self._ring},
            "/v1/failures": {"GET": self._failures},
            "/v1/sample": {"GET": self._sample},
            "/v1/peers/*/history": {"GET": self._history_files},
            "/v1/peers/*/inventory": {"GET": self._holdings},
            "/v1/peers/*/records": {"POST": self._holdings},
            "/v1/peers/*/call": {"POST": self._files_of_the_call},  # the dashboard's key may make any GET
            "/v1/peer": {"GET": self._this_peer},
            "/v1/peer/islands": {"GET": _plain(api.islands)},
            "/v1/peer/log": {"POST": self._log},  # output may hold what the dashboard's key must not read
            "/v1/peer/snapshot": {"GET": self._snapshot},
            "/v1/project": {"POST": self._project},
            "/v1/project/bans": {"POST": self._bans},
            "/v1/ticket": {"POST": self._ticket},
            "/v1/start": {"POST": self._start},
            "/v1/stop": {"POST": self._stop},
            "/v1/stop-rules": {"PUT": self._set_stop_rules, "PATCH": self._change_stop_rules},
            "/v1/continue": {"POST": self._continue},
            "/v1/settings": {"PATCH": self._configure},
            "/v1/drain": {"POST": functools.partial(self._of_peers, api.drain)},
            "/v1/retire": {"POST": functools.partial(self._of_peers, api.retire)},
            "/v1/recover": {"POST": self._recover},
            "/v1/peers/*/drain": {"POST": functools.partial(self._of_one_peer, api.drain)},
            "/v1/peers/*/retire": {"POST": functools.partial(self._of_one_peer, api.retire)},
        }

    def budget_for(self, request: web.BaseRequest) -> Budget:
        return self.pages_budget if request.path == "/v1/candidates" and request.method != "POST" else self._budget

    def find(self, request: web.BaseRequest) -> Handler:
        parts = request.path.split("/")
        methods = self._table.get(request.path) if "*" not in parts else None
        methods = methods or self._table.get("/".join([*parts[:3], "*", *parts[4:]]) if len(parts) > 3 else "")
        if methods is None:
            raise Refused(404, f"there is no {request.path[:80]!r} in this API")
        if (handler := methods.get("GET" if request.method == "HEAD" else request.method)) is None:
            allowed = ", ".join(methods)
            raise Refused(405, f"this path takes {allowed}", {"Allow": allowed})
        return handler

    async def _dashboard(self, request: web.BaseRequest) -> web.StreamResponse:
        return dashboard.page()

    async def _overview(self, request: web.BaseRequest) -> web.StreamResponse:
        """One that has waited has the best only at the finish, and if that is read before this peer exits.

        A page names its number of `leaders`, and then gets all that it shows, since it may get no other answer.
        """
        if not (wait_s := _number("wait_s", request.query.get("wait_s", "0"), 0, _LONGEST_WAIT_S)):
            return as_json(dashboard.overview(self._run, await self._api.status()))
        leaders, last = _number("leaders", request.query.get("leaders", "0"), 0, model_limits.TOP_K), {}
        self._pages_waiting += leaders > 0
        try:
            await self._api.wait_for_finish(wait_s)
            if (status := await self._api.status(read_best=False)).state == "finished":
                reads = self._reads_of_a_page(request, leaders) if leaders else {}
                last = await last_look.take(self._api, self.closing, reads)
                status = self._api.with_best(status, last.pop("best", None))
            return await send(request, as_json(dashboard.overview(self._run, status, last if leaders else None)))
        finally:
            self._pages_waiting -= leaders > 0

    def _reads_of_a_page(self, request: web.BaseRequest, leaders: int) -> dict[str, last_look.Read]:
        async def sample() -> msgspec.Raw:
            return msgspec.Raw(await self._sampler.json())

        api, problem = self._api, self._run.problem
        self._budget.charge(limits.FULL_PAGE_PRICE_S)
        return {
            "top": lambda: api.top(leaders),
            "lineages": lambda: api.lineages(_PAGE_LINEAGES),
            "ring": api.ring,
            "failures": lambda: self._history.failures(self._has_the_token(request)),
            "sample": sample,
            **({"front": api.front} if len(problem.objectives) > 1 else {}),
            **({"niches": api.niches} if problem.niches else {}),
        }

    def _has_the_token(self, request: web.BaseRequest) -> bool:
        """The viewing key reads nothing that evaluations have printed."""
        shown = request.headers.get("Authorization", "").partition(" ")[2].strip()
        return hmac.compare_digest(shown.encode(errors="replace"), self._run.api_token.encode())

    async def _failures(self, request: web.BaseRequest) -> web.StreamResponse:
        return as_json(await self._history.failures(self._has_the_token(request)))

    async def _this_peer(self, request: web.BaseRequest) -> web.StreamResponse:
        return as_json(msgspec.structs.replace(await self._api.this_peer(), is_watched=self._pages_waiting > 0))

    async def _metrics(self, request: web.BaseRequest) -> web.StreamResponse:
        await late.load("evoring.web.metrics")
        from evoring.web import metrics  # most peers are never scraped, and need not hold the library

        api = self._api
        readings = metrics.Readings(await api.this_peer(), await api.status(read_best=False))
        return answer(metrics.render(readings, self._run.run_id, time.time()), metrics.CONTENT_TYPE)

    async def _top(self, request: web.BaseRequest) -> web.StreamResponse:
        k = _number("k", request.query.get("k", str(_DEFAULT_TOP_K)), 1, model_limits.TOP_K)
        return await self._listing(self._api.top(k, _flag(request, "partial")), rows=k)

    async def _elites(
        self, read: Callable[[bool], Awaitable[views.Elites]], request: web.BaseRequest
    ) -> web.StreamResponse:
        self._budget.charge(self._poll_price_s)
        return await self._listing(read(_flag(request, "partial")), rows=self._run.archive.size)

    async def _lineages(self, request: web.BaseRequest) -> web.StreamResponse:
        k = _number("k", request.query.get("k", str(_DEFAULT_TOP_K)), 1, model_limits.TOP_K)
        self._budget.charge(self._poll_price_s)
        return await self._listing(self._api.lineages(k), rows=k)

    async def _page(self, request: web.BaseRequest) -> web.StreamResponse:
        self.pages_budget.charge(self._poll_price_s)
        after, partial = request.query.get("after") or None, _flag(request, "partial")
        if not _flag(request, "full"):
            return await self._listing(self._api.page(after, partial), _USUAL_PAGE_ROWS, self.pages_budget)
        self.pages_budget.charge(limits.FULL_PAGE_PRICE_S / 2)  # now, or hundreds would queue for a slot unpaid
        async with self._downloads.of(lambda: self._api.full_page(after, partial)) as page:
            return await send(request, as_json(page))

    async def _log(self, request: web.BaseRequest) -> web.StreamResponse:
        wanted = await _read_json(request, logs.Wanted, default=b"{}")
        self._budget.charge(limits.FULL_PAGE_PRICE_S if wanted.after is None else limits.LOOKUP_PRICE_S)
        async with self._downloads.of(lambda: asyncio.to_thread(logs.read_own, wanted)) as found:
            return await send(request, as_json(found))

    async def _snapshot(self, request: web.BaseRequest) -> web.StreamResponse:
        return as_json(self._in_use)

    async def _project(self, request: web.BaseRequest) -> web.StreamResponse:
        wanted = await _read_json(request, project.Wanted)
        arguments = self._run, wanted, self._sender.require_sendable
        async with self._downloads.of(lambda: asyncio.to_thread(project.read_part, *arguments)) as part:
            self._budget.charge(limits.LOOKUP_PRICE_S + len(part) * limits.BYTE_PRICE_S)
            return await send(request, answer(part, "application/octet-stream"))

    async def _bans(self, request: web.BaseRequest) -> web.StreamResponse:
        self._budget.charge(limits.LOOKUP_PRICE_S)
        return as_json(await asyncio.to_thread(self._sender.trade, await _read_json(request, project.Bans)))

    async def _get(self, request: web.BaseRequest) -> web.StreamResponse:
        return as_json(await self._look_up(self._api.get, request))

    async def _weights(self, request: web.BaseRequest) -> web.StreamResponse:
        async def read() -> bytes | Record:
            await self._budget.turn(0)  # many waits for a slot can end together
            return await self._look_up(self._api.weights, request)

        # Weights can be large, so the slot is held until they have left this process.
        async with self._downloads.of(read) as weights:
            if not isinstance(weights, Record):
                self._budget.charge(limits.LOOKUP_PRICE_S + len(weights) * limits.BYTE_PRICE_S)
                return await send(request, answer(weights, "application/octet-stream"))
        async with self._downloads.stream():
            return await send_weights(request, self._api, self._budget, weights)

    async def _files(self, request: web.BaseRequest) -> web.StreamResponse:
        async with self._downloads.of(lambda: self._look_up(self._api.weights, request)) as record:
            if not (isinstance(record, Record) and record.bundle and record.bundle.is_folder):
                raise InvalidInput(f"{_subject(request)} has no files")
        async with self._downloads.stream():
            return await send_files(request, self._api, self._budget, record)

    async def _ancestors(self, request: web.BaseRequest) -> web.StreamResponse:
        generations = _number("generations", request.query.get("generations", "8"), 0, _MOST_GENERATIONS)
        search = ancestors.Search(self._api, self._budget, parse_id(_subject(request)), generations)
        before = _optional(request, "before") or time.time()
        self._budget.charge(self._poll_price_s)
        async with self._downloads.of(lambda: search.run(before)) as found:
            return await send(request, as_json(found))

    async def _record(self, request: web.BaseRequest) -> web.StreamResponse:
        async with self._downloads.of(lambda: self._look_up(self._api.record, request)) as record:
            self._budget.charge(limits.LOOKUP_PRICE_S + len(record.body) * limits.BYTE_PRICE_S)
            return await send(request, answer(msgspec.msgpack.encode(record), "application/octet-stream"))

    async def _bundle(self, request: web.BaseRequest) -> web.StreamResponse:
        name, ref = _hex("a bundle's name", _subject(request), 32), _hex("ref", request.query.get("ref", ""), REF_BYTES)
        offset = _number("offset", request.query.get("offset", ""), 0, 2 * model_limits.FILES_BYTES)
        size, peer = _number("size", request.query.get("size", ""), 1, CHUNK_BYTES), request.query.get("peer")
        holder = None if peer is None else _number("a peer's id", peer, 0, model_limits.IDS - 1)

        async def read() -> bytes:
            return await self._api.part_of(await self._api.record_naming(name, ref, holder), offset, size)

        self._budget.charge(limits.LOOKUP_PRICE_S + size * limits.BYTE_PRICE_S)
        async with self._downloads.of(read) as part:
            return await send(request, answer(part, "application/octet-stream"))

    async def _status(self, request: web.BaseRequest) -> web.StreamResponse:
        return as_json(await self._api.status(of_a_member=_flag(request, "member")))

    async def _ring(self, request: web.BaseRequest) -> web.StreamResponse:
        return as_json(await self._api.ring(_flag(request, "member")))

    async def _sample(self, request: web.BaseRequest) -> web.StreamResponse:
        return await send(request, answer(await self._sampler.json(), "application/json"))

    async def _history_files(self, request: web.BaseRequest) -> web.StreamResponse:
        peer = _number("a peer's id", _subject(request), 0, model_limits.IDS - 1)
        if (name := request.query.get("file")) is None:
            return as_json(await self._history.names(peer))
        if name.endswith(FAILURES) and not self._has_the_token(request):
            raise Refused(403, "that file has what evaluations have printed, so it needs the run's api_token")
        async with self._downloads.of(lambda: self._history.file(peer, name)) as content:
            return await send(request, answer(content, "application/octet-stream"))

    async def _holdings(self, request: web.BaseRequest) -> web.StreamResponse:
        peer = _number("a peer's id", _subject(request), 0, model_limits.IDS - 1)
        refs = await _read_json(request, list[bytes]) if request.method == "POST" else None
        self._budget.charge(limits.LOOKUP_PRICE_S if refs else limits.FULL_PAGE_PRICE_S)
        async with self._downloads.of(lambda: self._api.holdings(peer, refs, _flag(request, "keys"))) as content:
            self._budget.charge(len(refs or ()) * limits.RECORD_PRICE_S + len(content) * limits.BYTE_PRICE_S)
            return await send(request, answer(content, "application/octet-stream"))

    async def _files_of_the_call(self, request: web.BaseRequest) -> web.StreamResponse:
        peer = _number("a peer's id", _subject(request), 0, model_limits.IDS - 1)
        async with self._downloads.of(lambda: self._api.files_of_the_call(peer)) as content:
            self._budget.charge(limits.LOOKUP_PRICE_S + len(content) * limits.BYTE_PRICE_S)
            return await send(request, answer(content, "application/octet-stream"))

    async def _submit(self, request: web.BaseRequest) -> web.StreamResponse:
        submission = await _read_json(request, _Submission)
        self._budget.charge(limits.SUBMIT_PRICE_S + request.content.total_bytes * limits.SUBMIT_BYTE_PRICE_S)
        return as_json(await self._api.submit(submission.structure))

    async def _ticket(self, request: web.BaseRequest) -> web.StreamResponse:
        return as_json(await self._api.ticket((await _read_json(request, _Start, default=b"{}")).min_peers))

    async def _start(self, request: web.BaseRequest) -> web.StreamResponse:
        start = await _read_json(request, _Start, default=b"{}")
        if start.ticket or not self._run.problem.directory:
            await self._api.start(start.min_peers, start.ticket)
        else:
            await self._start_once(start, Tickets(Path(self._run.problem.directory), self._run.run_id))
        return as_json({})

    async def _start_once(self, start: _Start, tickets: Tickets) -> None:
        """For a client that keeps no ticket. The problem's folder is the run file's, and outlasts scratch disks."""
        count = await asyncio.to_thread(tickets.count)
        ticket = await asyncio.to_thread(tickets.read, count - 1) if count and not start.anew else None
        await self._api.start(start.min_peers, ticket)
        if not count:
            with suppress(EvoringError):  # the folder may be read-only
                await asyncio.to_thread(tickets.keep, 0, (await self._api.ticket()).ticket)

    async def _recover(self, request: web.BaseRequest) -> web.StreamResponse:
        self._budget.charge(self._poll_price_s)
        if not _flag(request, "confirm"):
            return as_json(await self._api.recover(False, _optional(request, "revision")))
        return as_json(await self._command(request, functools.partial(self._api.recover, True)))

    async def _stop(self, request: web.BaseRequest) -> web.StreamResponse:
        await self._once(request, self._api.stop)
        return as_json({})

    async def _set_stop_rules(self, request: web.BaseRequest) -> web.StreamResponse:
        rules = await _read_json(request, StopRules)
        await self._once(request, functools.partial(self._api.set_stop_rules, rules, _flag(request, "confirm")))
        return as_json({})

    async def _change_stop_rules(self, request: web.BaseRequest) -> web.StreamResponse:
        patch = await _read_json(request, dict[str, Any])
        await self._once(request, functools.partial(self._api.change_stop_rules, patch, _flag(request, "confirm")))
        return as_json((await self._api.status(read_best=False)).stop)

    async def _continue(self, request: web.BaseRequest) -> web.StreamResponse:
        await self._once(
            request, functools.partial(self._api.resume, await _read_json(request, dict[str, Any], default=b"{}"))
        )
        return as_json((await self._api.status(read_best=False)).stop)

    async def _configure(self, request: web.BaseRequest) -> web.StreamResponse:
        await self._once(request, functools.partial(self._api.configure, await _read_json(request, dict[str, Any])))
        return as_json((await self._api.status(read_best=False)).settings)

    async def _of_peers(self, call: Callable[..., Awaitable[None]], request: web.BaseRequest) -> web.StreamResponse:
        await self._command(request, functools.partial(call, *(await _read_json(request, _Peers)).peers))
        return as_json({})

    async def _of_one_peer(self, call: Callable[..., Awaitable[None]], request: web.BaseRequest) -> web.StreamResponse:
        await self._command(
            request, functools.partial(call, _number("a peer's id", _subject(request), 0, model_limits.IDS - 1))
        )
        return as_json({})

    async def _once(self, request: web.BaseRequest, call: Callable[..., Awaitable[None]]) -> None:
        """For a command that another can undo."""
        await self._command(request, functools.partial(call, id=_optional(request, "command")))

    async def _command(self, request: web.BaseRequest, call: Callable[..., Awaitable[T]]) -> T:
        if (named := _optional(request, "revision")) is not None:
            return await call(revision=named)
        return await under_a_revision(request, *self._api.revision(), lambda revision: call(revision=revision))

    async def _listing(
        self,
        listing: Awaitable[views.Top | views.Page | views.Lineages | views.Elites],
        rows: int,
        budget: Budget | None = None,
    ) -> web.StreamResponse:
        """Paid in advance for `rows`, or hundreds would be under way before the first was charged."""
        budget = budget or self._budget
        budget.charge(rows * limits.ROW_PRICE_S)
        try:
            listed = await listing
        finally:
            budget.charge(-rows * limits.ROW_PRICE_S)
        budget.charge(len(listed.candidates) * limits.ROW_PRICE_S)
        return as_json(listed)

    async def _look_up(self, call: Callable[[str, bool], Awaitable[T]], request: web.BaseRequest) -> T:
        """One that ends sooner than its price was answered from memory."""
        local, began = _flag(request, "local"), time.monotonic()
        self._budget.charge(limits.LOOKUP_PRICE_S)
        try:
            return await call(_subject(request), local)
        except NotFound:
            self._budget.charge(0 if local else self._poll_price_s)
            raise
        finally:
            self._budget.charge(-limits.LOOKUP_PRICE_S * (time.monotonic() - began < limits.LOOKUP_PRICE_S))


async def send(request: web.BaseRequest, response: web.StreamResponse) -> web.StreamResponse:
    """Write an answer now, unless that is done."""
    if response.prepared:
        return response
    await response.prepare(request)
    await response.write_eof()
    if isinstance(response, web.Response):
        response.body = None  # aiohttp holds on to the last answer of each open connection
    return response


def _plain(call: Callable[[], Awaitable[object]]) -> Handler:
    async def handle(request: web.BaseRequest) -> web.StreamResponse:
        value = await call()
        return as_json({} if value is None else value)

    return handle


def _subject(request: web.BaseRequest) -> str:
    return request.path.split("/")[3]


def _number(name: str, text: str, least: int, most: int) -> int:
    if not (text.isascii() and text.isdigit() and len(text) < 20 and least <= int(text) <= most):
        raise InvalidInput(f"{name} is a whole number from {least} to {most}, not {text[:40]!r}")
    return int(text)


def _hex(name: str, text: str, size: int) -> bytes:
    with suppress(ValueError):
        if len(parsed := bytes.fromhex(text)) == size:
            return parsed
    raise InvalidInput(f"{name} is {2 * size} hex digits, not {text[:80]!r}")


def _optional(request: web.BaseRequest, name: str) -> int | None:
    text = request.query.get(name)
    return None if text is None else _number(name, text, 0, 2**53)


def _flag(request: web.BaseRequest, name: str) -> bool:
    text = request.query.get(name, "false")
    if text.lower() not in ("true", "false", "1", "0"):
        raise InvalidInput(f"{name} is true or false, not {text[:40]!r}")
    return text.lower() in ("true", "1")


async def _read_json(request: web.BaseRequest, shape: type[T], default: bytes = b"") -> T:
    body = await _read_body(request) or default
    if (connection := cast(Connection | None, request.transport)) is not None:
        await connection.turn()  # uploads end together, long after their first turn
    try:
        return msgspec.json.decode(body.removeprefix(codecs.BOM_UTF8), type=shape)
    except RecursionError:
        raise InvalidInput(f"the body is nested more than {model_limits.STRUCTURE_DEPTH} deep") from None
    except (msgspec.DecodeError, UnicodeError) as error:
        raise InvalidInput(f"the body is not the JSON that this request takes: {str(error)[:200]}") from None


async def _read_body(request: web.BaseRequest) -> bytes:
    too_large = f"the body is larger than the limit of {limits.BODY_BYTES} bytes"
    if (request.content_length or 0) > limits.BODY_BYTES:
        raise Refused(413, too_large)
    if request.headers.get("Expect", "").lower() == "100-continue":
        await request.writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
    try:
        async with asyncio.timeout(limits.UPLOAD_S):
            await request.content.readexactly(limits.BODY_BYTES + 1)
    except asyncio.IncompleteReadError as whole:
        return whole.partial
    except TimeoutError:
        raise Refused(408, f"the body did not arrive within {limits.UPLOAD_S:g} s") from None
    except (web.RequestPayloadError, HttpProcessingError):
        raise InvalidInput("the body is not framed as its headers say") from None
    raise Refused(413, too_large)
