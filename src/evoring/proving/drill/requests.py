"""A scenario's requests, sent over HTTP as any outside client would send them."""

import ssl
from collections.abc import Callable
from typing import Any, cast

import aiohttp
import msgspec

from evoring.model import errors, views
from evoring.model.search import Run
from evoring.proving.history import Operation
from evoring.web.access import PEER_NAME, is_loopback

_ROUTES: dict[Operation, tuple[str, str, type | None]] = {
    "start": ("POST", "/v1/start", None),
    "stop": ("POST", "/v1/stop", None),
    "retire": ("POST", "/v1/retire", None),
    "recover": ("POST", "/v1/recover?confirm=1", views.Recovery),
    "drain": ("POST", "/v1/drain", None),
    "stop_rules": ("PATCH", "/v1/stop-rules?confirm={0[1]}", None),
    "continue": ("POST", "/v1/continue", None),
    "configure": ("PATCH", "/v1/settings", None),
    "submit": ("POST", "/v1/candidates", views.Acknowledged),
    "best": ("GET", "/v1/best", views.Best),
    "top": ("GET", "/v1/top?k={}", views.Top),
    "front": ("GET", "/v1/front", views.Elites),
    "niches": ("GET", "/v1/niches", views.Elites),
    "page": ("GET", "/v1/candidates", views.Page),
    "get": ("GET", "/v1/candidates/{}", views.Entry),
    "weights": ("GET", "/v1/candidates/{}/weights", bytes),
    "status": ("GET", "/v1/status", views.Status),
    "peer": ("GET", "/v1/peer", views.ThisPeer),
    "islands": ("GET", "/v1/peer/islands", views.Islands),
}
_BODIES: dict[Operation, Callable[[Any], object]] = {
    "start": lambda least: {"min_peers": least},
    "retire": lambda ids: {"peers": ids},
    "drain": lambda ids: {"peers": ids},
    "stop_rules": lambda change: change[0],
    "continue": dict,
    "configure": dict,
    "submit": lambda structure: {"structure": structure},
}
_REFUSALS = {400: errors.InvalidInput, 409: errors.Conflict, 422: errors.EvaluationFailed, 507: errors.NoRoom}
KEEP_ALIVE_S = 30.0


class _Refusal(msgspec.Struct):
    message: str
    unreachable: tuple[int, ...] = ()


class HttpRequests:
    """A `clients.Request`."""

    def __init__(self, run: Run, address_of: Callable[[int], str]) -> None:
        self._address_of = address_of
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(
                limit=0, keepalive_timeout=KEEP_ALIVE_S, ssl=ssl.create_default_context(cadata=run.certificate)
            ),
            headers={"Authorization": f"Bearer {run.api_token}", "Content-Type": "application/json"},
        )

    async def __call__(self, peer: int, operation: Operation, argument: Any = None) -> object:
        method, path, view = _ROUTES[operation]
        path = f"{path}?after={argument}" if operation == "page" and argument else path.format(argument)
        data = msgspec.json.encode(_BODIES[operation](argument)) if operation in _BODIES else None
        return await self._ask(peer, method, path, view, data)

    async def ring(self, peer: int) -> views.Ring:
        return cast(views.Ring, await self._ask(peer, "GET", "/v1/ring", views.Ring))

    async def _ask(self, peer: int, method: str, path: str, view: type | None, data: bytes | None = None) -> object:
        address = self._address_of(peer)
        tls = not is_loopback(address.rpartition(":")[0])
        try:
            async with self._session.request(
                method,
                f"{'https' if tls else 'http'}://{address}{path}",
                data=data,
                server_hostname=PEER_NAME if tls else None,
            ) as response:
                body = await response.read()
        except aiohttp.ClientError as error:
            raise ConnectionError(str(error)) from None
        if response.status == 200:
            return None if view is None else body if view is bytes else msgspec.json.decode(body, type=view)
        refusal = msgspec.json.decode(body, type=_Refusal)
        if response.status == 404:
            raise errors.NotFound(refusal.message, refusal.unreachable)
        raise _REFUSALS.get(response.status, errors.Unsure)(refusal.message)

    async def close(self) -> None:
        await self._session.close()
