"""How values and errors become HTTP answers."""

from collections.abc import Mapping

import msgspec
from aiohttp import web

from evoring.model.errors import Conflict, EvaluationFailed, EvoringError, InvalidInput, NoRoom, NotFound, Outdated

_HEADERS = {"Cache-Control": "no-store", "X-Content-Type-Options": "nosniff"}
_STATUS_OF = {InvalidInput: 400, NotFound: 404, Conflict: 409, Outdated: 412, EvaluationFailed: 422, NoRoom: 507}


class Refused(EvoringError):
    """A refusal that concerns HTTP itself and not the ring."""

    def __init__(self, status: int, message: str, headers: Mapping[str, str] | None = None) -> None:
        super().__init__(message)
        self.status = status
        self.headers = headers or {}


def overloaded(reason: str) -> Refused:
    return Refused(429, f"{reason}; ask another peer", {"Retry-After": "1"})


def answer(body: bytes, content_type: str, status: int = 200) -> web.Response:
    return web.Response(body=body, status=status, headers={"Content-Type": content_type, **_HEADERS})


def as_json(value: object, status: int = 200) -> web.Response:
    return answer(msgspec.json.encode(value), "application/json", status)


def refusal(error: EvoringError) -> web.Response:
    # A message may quote a request, whose bytes need not be UTF-8.
    fields: dict[str, object] = {"message": str(error).encode(errors="replace").decode()}
    if isinstance(error, NotFound):
        fields["unreachable"] = error.unreachable
    if isinstance(error, Outdated):
        fields["revision"] = error.revision
    if isinstance(error, Refused):
        response = as_json(fields, error.status)
        response.headers.update(error.headers)
        return response
    return as_json(fields, next((status for kind, status in _STATUS_OF.items() if isinstance(error, kind)), 503))
