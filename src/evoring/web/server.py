"""The HTTP server of a peer: lets a request in, gives it a turn, and turns whatever happens into an answer."""

import asyncio
import contextlib
import functools
import hmac
import logging
import re
import socket
import ssl
import time
from collections.abc import AsyncIterator
from typing import TYPE_CHECKING, NamedTuple, cast
from urllib.parse import quote

from aiohttp import web

from evoring.model.errors import EvoringError, Unsure
from evoring.model.search import Run
from evoring.web import dashboard, limits, scrapes
from evoring.web.access import RUN_HEADER, link_key, proof, proof_at, signature, viewing_key
from evoring.web.answers import Refused, as_json, overloaded, refusal
from evoring.web.budget import Budget
from evoring.web.connections import Connection, Door
from evoring.web.project import InUse, Sender
from evoring.web.routes import Routes, send

if TYPE_CHECKING:
    from evoring.peer.api import PeerApi
    from evoring.web.tls import Authority

_log = logging.getLogger(__name__)

_SHUTDOWN_S = 0.5
_DRAIN_S = 5.0
_SIGNATURE_HOLDS_S = 60
_KEYS = "/v1/keys"


class Process(NamedTuple):
    """What a dashboard's link is bound to."""

    address: str  # at which the other members say that it serves clients
    started_s: float  # no later than its row of the ledger says


@contextlib.asynccontextmanager
async def serve(
    api: "PeerApi",
    run: Run,
    sock: socket.socket,
    scraped: scrapes.Scrapes | None = None,
    cores: int = 1,
    in_use: InUse | None = None,
    sender: Sender | None = None,
    process: Process | None = None,
) -> AsyncIterator[None]:
    """Serve `api` on a bound TCP socket for the length of the block, and then close the socket."""

    @functools.cache
    def authority() -> "Authority":
        from evoring.web.tls import Authority  # a peer that is called only on loopback need not hold X.509 code

        return Authority(run.secret, run.run_id)

    def tls_for(local_ip: str) -> ssl.SSLContext:
        return authority().server_context(local_ip)

    door = Door(tls_for, Budget(min(cores * limits.DOOR_SHARE, limits.MOST_DOOR_SHARE), limits.BURST_S))
    budget = Budget(min(cores * limits.CLIENTS_SHARE, limits.MOST_CLIENTS_SHARE), limits.BURST_S)
    place = "{}:{}".format(*sock.getsockname())
    routes = Routes(api, run, budget, in_use or InUse(), sender or Sender())
    process = process or Process(place, time.time())
    gate = _Gate(api, run, door, budget, scraped or scrapes.Scrapes(), place, routes, process)
    server = web.Server(gate.handle, handler_cancellation=True)
    with sock:
        sock.setblocking(False)
        sock.listen(limits.BACKLOG)
        try:
            async with asyncio.TaskGroup() as tasks:  # if the door fails, so does the block
                admitting = tasks.create_task(door.admit(sock, lambda: _Parser(server)))
                yield
                admitting.cancel()
        finally:
            gate.close(_SHUTDOWN_S / 2)
            server.pre_shutdown()
            await server.shutdown(_SHUTDOWN_S)
            door.abort_all()


class _Parser(web.RequestHandler):
    def __init__(self, server: web.Server) -> None:
        super().__init__(
            server,
            loop=asyncio.get_running_loop(),
            access_log=None,  # type: ignore[arg-type]  # documented, but missing from the annotation
            keepalive_timeout=limits.IDLE_S,
            lingering_time=_DRAIN_S,
            read_bufsize=limits.HEAD_BYTES,
            auto_decompress=False,
        )

    def handle_error(
        self, request: web.BaseRequest, status: int = 500, exc: BaseException | None = None, message: str | None = None
    ) -> web.StreamResponse:
        """What is not HTTP is neither logged nor quoted: it may hold a token, and anyone can send it."""
        response = refusal(Refused(status, "this is not valid HTTP, or a line of it is too long"))
        response.force_close()
        return response


class _Gate:
    def __init__(
        self,
        api: "PeerApi",
        run: Run,
        door: Door,
        budget: Budget,
        scraped: scrapes.Scrapes,
        place: str,
        routes: Routes,
        process: Process,
    ) -> None:
        self._listens_at = place
        self._run_header = {RUN_HEADER: quote(run.run_id)}
        self._door = door
        self._scraped = scraped
        self._token = run.api_token.encode()
        self._viewing_key = viewing_key(run.api_token).encode()
        self._api = api
        self._budget = budget
        self._shares_while_searching = {each: each.share for each in (budget, routes.pages_budget)}
        self._routes = routes
        self._address, self._started_ms = process.address, int(1000 * process.started_s)
        self._in_flight: set[asyncio.Timeout] = set()
        self._closes_at: float | None = None

    def close(self, within_s: float) -> None:
        """Calls that have not ended by then get 503, since a client takes a bare hang-up for a crash."""
        self._closes_at = asyncio.get_running_loop().time() + within_s
        self._routes.closing.set()
        for deadline in self._in_flight:
            deadline.reschedule(self._closes_at)

    async def handle(self, request: web.BaseRequest) -> web.StreamResponse:
        if (connection := cast(Connection | None, request.transport)) is None:
            return web.Response()  # the client has left
        connection.begin_request()
        for budget, share in self._shares_while_searching.items():
            budget.share = limits.MOST_CLIENTS_SHARE if self._api.is_finished else share
        try:
            refused = await self._admit(request, connection)
            return await connection.budget.meter(self._answer(request, refused))
        except ConnectionError:
            return web.Response()
        finally:
            connection.end_request(body_was_read=request.content.is_eof())

    async def _admit(self, request: web.BaseRequest, connection: Connection) -> Refused | None:
        refused = self._check_access(request, connection)
        if refused is None:
            connection.trust(self._budget)
            connection.busy, connection.budget = True, self._routes.budget_for(request)
        try:
            await connection.turn()
        except Refused as no_turn:
            return refused or no_turn.with_traceback(None)
        if refused is None and len(self._in_flight) >= limits.REQUESTS_IN_FLIGHT:
            return overloaded(f"this peer is serving {len(self._in_flight)} requests, which is its limit")
        return refused

    def _check_access(self, request: web.BaseRequest, connection: Connection) -> Refused | None:
        if not connection.private:
            return Refused(401, "beyond loopback this peer speaks only TLS: use https://, and the run's certificate")
        scheme, _, shown = request.headers.get("Authorization", "").partition(" ")
        is_signed = scheme == "Signed" and self._is_signed(request, *shown.partition(" ")[::2])
        if scheme.lower() != "bearer":
            shown = request.query.get("key", "") if request.path == "/" else ""
        credential = shown.strip().encode(errors="replace")
        if credential and scheme.lower() == "bearer" and hmac.compare_digest(credential, self._token):
            return None
        is_viewer = scheme.lower() == "bearer" and hmac.compare_digest(credential, self._viewing_key)
        if not (is_signed or is_viewer or (request.path in ("/", _KEYS) and self._is_a_link_key(credential))):
            message = "send the run's api_token as `Authorization: Bearer TOKEN`, or open the link that evoring prints"
            return Refused(401, message, {"WWW-Authenticate": "Bearer"})
        if request.method not in ("GET", "HEAD"):
            return Refused(403, "the dashboard's key only reads; this needs the run's api_token")
        return None

    def _is_a_link_key(self, shown: bytes) -> bool:
        time_ms = int(shown[:12], 16) if re.fullmatch(rb"[0-9a-f]{32}", shown) else -1
        expected = link_key(self._viewing_key, self._address, time_ms).encode()
        return time_ms >= self._started_ms and hmac.compare_digest(shown, expected)

    def _is_signed(self, request: web.BaseRequest, at: str, shown: str) -> bool:
        """`at` is the time that this peer gave with its proof."""
        expected = signature(self._viewing_key, self._place(request), at, request.raw_path)
        is_right = hmac.compare_digest(shown.encode(errors="replace"), expected.encode())
        return is_right and at.isdecimal() and abs(time.time() - int(at)) <= _SIGNATURE_HOLDS_S

    def _place(self, request: web.BaseRequest) -> str:
        """Which peer a page is talking to, whatever tunnel leads here. With TLS the browser sees to that."""
        connection = cast(Connection | None, request.transport)
        return "tls" if connection and connection.tls else self._listens_at

    async def _answer(self, request: web.BaseRequest, refused: Refused | None) -> web.StreamResponse:
        is_browser = request.path == "/" and "text/html" in request.headers.get("Accept", "")
        refuse = dashboard.refusal if is_browser and refused and refused.status == 401 else refusal
        began = time.monotonic()
        if is_proof := request.path == "/v1/proof":  # the one request that needs no credential
            response: web.StreamResponse = as_json(self._prove(request))
        elif refused:
            response = refuse(refused)
        elif request.path == _KEYS:
            key = link_key(self._viewing_key, self._address, self._started_ms)
            response = as_json({"link": key, "viewing": self._viewing_key.decode()})
        elif (response := await self._call(request)).status == 200 and scrapes.HEADER in request.headers:
            self._scraped.note(began, *(request.get_extra_info("peername") or ("", 0))[:2])
        if not (refused or response.prepared):  # large weights have been sent by now
            response.headers.update(self._run_header)
        if (not is_proof and self._door.takes_a_place_back()) or not request.content.is_eof():
            response.force_close()
        return await send(request, response)

    def _prove(self, request: web.BaseRequest) -> str | dict[str, str]:
        challenge = request.query.get("challenge", "")
        if "here" in request.query and (address := request.get_extra_info("sockname")):
            return proof_at(self._token.decode(), challenge, *address[:2])
        place, now = self._place(request), f"{time.time():.0f}"
        shown = proof(self._viewing_key, f"{place} {now} {challenge}")
        return {"place": place, "time": now, "proof": shown, "started": str(self._started_ms)}

    async def _call(self, request: web.BaseRequest) -> web.StreamResponse:
        self._in_flight.add(deadline := asyncio.timeout_at(self._closes_at))
        try:
            async with deadline:
                return await self._routes.find(request)(request)
        except EvoringError as error:
            return refusal(error)
        except ConnectionError:
            raise
        except Exception:
            if deadline.expired():
                return refusal(Unsure("this peer is stopping"))
            _log.exception("%s %r failed", request.method, request.path)
            return refusal(Refused(500, "this peer met a bug, and has logged it; ask another"))
        finally:
            self._in_flight.remove(deadline)
