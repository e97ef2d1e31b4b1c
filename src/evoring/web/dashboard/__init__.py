"""The dashboard: one page with its style and script inlined, so that it takes one request and no cookie."""

import base64
import hashlib
import html
from importlib import resources

from aiohttp import web

from evoring.model import views
from evoring.model.health import Health, health
from evoring.model.search import Run
from evoring.web.answers import Refused, answer

_SCRIPTS = ("dom", "format", "read", "chart", "summary", "ring", "peers", "candidates", "failures", "main")


class Overview(views.View, frozen=True):
    run_id: str
    problem: str
    identity: dict[str, str]
    health: Health
    status: views.Status


def overview(run: Run, status: views.Status) -> Overview:
    return Overview(run.run_id, run.problem.factory, run.identity, health(status), status)


def page() -> web.Response:
    return _answer(*_PAGE, 200)


def refusal(error: Refused) -> web.Response:
    """For a person whose browser asked for the page. It says nothing of the run."""
    markup, policy = _REFUSAL
    response = _answer(markup.replace(b"/* message */", html.escape(str(error)).encode()), policy, error.status)
    response.headers.update(error.headers)
    return response


def _answer(markup: bytes, policy: str, status: int) -> web.Response:
    response = answer(markup, "text/html; charset=utf-8", status)
    response.headers.update({"Content-Security-Policy": policy, "Referrer-Policy": "no-referrer"})
    return response


def _inline(name: str, scripts: tuple[str, ...]) -> tuple[bytes, str]:
    """A page, and the content security policy that allows just what it holds."""
    style = _read("style.css")
    script = "\n".join(_read(f"{each}.js") for each in scripts)
    policy = (
        f"default-src 'none'; script-src {_digest(script)}; style-src {_digest(style)}; connect-src 'self'; "
        "img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
    )
    return _read(name).replace("/* style */", style).replace("/* script */", script).encode(), policy


def _read(name: str) -> str:
    return resources.files(__name__).joinpath(name).read_text(encoding="utf-8")


def _digest(text: str) -> str:
    return f"'sha256-{base64.b64encode(hashlib.sha256(text.encode()).digest()).decode()}'"


# Now, while this module is being imported on a thread, so that no request reads the disk on the peer's loop.
_PAGE, _REFUSAL = _inline("index.html", _SCRIPTS), _inline("refused.html", ())
