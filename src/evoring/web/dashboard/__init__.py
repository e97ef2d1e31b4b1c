"""The dashboard: one page with its style and script inlined, so that it takes one request and no cookie."""

import base64
import functools
import hashlib
from importlib import resources
from typing import NamedTuple

_SCRIPTS = ("format.js", "ring.js", "chart.js", "main.js")


class Page(NamedTuple):
    html: bytes
    policy: str  # its Content-Security-Policy


@functools.cache
def page() -> Page:
    style = _read("style.css")
    script = "\n".join(map(_read, _SCRIPTS))
    html = _read("index.html").replace("/* style */", style).replace("/* script */", script)
    policy = (
        f"default-src 'none'; script-src {_digest(script)}; style-src {_digest(style)}; connect-src 'self'; "
        "img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
    )
    return Page(html.encode(), policy)


def _read(name: str) -> str:
    return resources.files(__name__).joinpath(name).read_text(encoding="utf-8")


def _digest(text: str) -> str:
    return f"'sha256-{base64.b64encode(hashlib.sha256(text.encode()).digest()).decode()}'"
