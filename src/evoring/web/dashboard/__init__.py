"""The dashboard: one page with its style and script inlined, so that it takes one request and no cookie.

The report is a second page of the same parts, which holds its data too.
"""

import base64
import hashlib
import html
from importlib import resources

import msgspec
from aiohttp import web

from evoring.model import views
from evoring.model.health import Health, health
from evoring.model.search import Run
from evoring.web.answers import Refused, answer

_SHARED = ("dom", "format", "chart", "parameters", "importance", "niches", "explore")
_SCRIPTS = (*_SHARED, "read", "summary", "ring", "peers", "candidates", "failures", "main")
_PITCH_ANCESTRY = ("seed", "parent", "founder", "founder (number)")


class Objective(views.View, frozen=True):
    name: str
    sign: int  # 1 if higher is better


class Subject(views.View, frozen=True):
    objectives: list[Objective]
    niches: tuple[int, ...]
    hidden: tuple[str, ...]  # fields of a structure that are no parameters


class Overview(views.View, frozen=True):
    run_id: str
    problem: str
    identity: dict[str, str]
    health: Health
    status: views.Status
    subject: Subject
    last: dict[str, object] | None  # for a page that has waited for the finish
    is_noisy: bool = False


def subject_of(run: Run) -> Subject:
    directions = run.problem.objectives or {"fitness": run.problem.direction}
    objectives = [Objective(name, 1 if each == "maximize" else -1) for name, each in directions.items()]
    return Subject(objectives, run.problem.niches, _PITCH_ANCESTRY if run.is_pitch else ())


def overview(run: Run, status: views.Status, last: dict[str, object] | None = None) -> Overview:
    problem = run.problem
    return Overview(
        run.run_id, problem.factory, run.identity, health(status), status, subject_of(run), last, problem.noisy
    )


def page() -> web.Response:
    return _answer(*_PAGE, 200)


def offline_page(report: object) -> bytes:
    """The report as one page. Each `<` in the data is escaped, so that no text can end its element."""
    markup, policy = _inline("report.html", (*_SHARED, "report"))
    data = msgspec.json.encode(report).replace(b"<", rb"\u003c")
    return markup.replace(b"/* policy */", policy.encode()).replace(b"/* report */", data)


def refusal(error: Refused) -> web.Response:
    """The page that a browser is shown when it is refused. It says nothing of the run."""
    markup, policy = _REFUSAL
    response = _answer(markup.replace(b"/* message */", html.escape(str(error)).encode()), policy, error.status)
    response.headers.update(error.headers)
    return response


def _answer(markup: bytes, policy: str, status: int) -> web.Response:
    response = answer(markup, "text/html; charset=utf-8", status)
    policy += "; connect-src 'self'; frame-ancestors 'none'"
    response.headers.update({"Content-Security-Policy": policy, "Referrer-Policy": "no-referrer"})
    return response


def _inline(name: str, scripts: tuple[str, ...]) -> tuple[bytes, str]:
    """A page, and the content security policy that allows just what it holds."""
    style = _read("style.css")
    script = "\n".join(_read(f"{each}.js") for each in scripts)
    policy = (
        f"default-src 'none'; script-src {_digest(script)}; style-src {_digest(style)}; "
        "img-src data:; base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'"
    )
    markup = _read(name).replace("<!-- explore -->", _read("explore.html"))
    return markup.replace("/* style */", style).replace("/* script */", script).encode(), policy


def _read(name: str) -> str:
    return resources.files(__name__).joinpath(name).read_text(encoding="utf-8")


def _digest(text: str) -> str:
    return f"'sha256-{base64.b64encode(hashlib.sha256(text.encode()).digest()).decode()}'"


# Now, while this module is being imported on a thread, so that no request reads the disk on the peer's loop.
_PAGE, _REFUSAL = _inline("index.html", _SCRIPTS), _inline("refused.html", ())
