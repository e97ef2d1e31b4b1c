"""Live progress: redrawn in place on a terminal, and a line now and then anywhere else."""

import sys
import time
from typing import Self

from evoring.cli import words
from evoring.client import Client, dashboard_link
from evoring.model.health import pressing
from evoring.model.views import Status
from evoring.system.terminal import plain, say

LINE_EVERY_S = 5.0


class Board:
    def __init__(self) -> None:
        from rich.live import Live

        self._live = Live(auto_refresh=False, transient=True) if sys.stdout.isatty() else None
        self._next_line = 0.0
        self._advised: set[str] = set()

    def __enter__(self) -> Self:
        if self._live:
            self._live.start()
        return self

    def __exit__(self, *_: object) -> None:
        if self._live:
            self._live.stop()

    def show(self, client: Client, status: Status) -> None:
        if self._live:
            self.show_text(full_report(client, status))
        elif time.monotonic() >= self._next_line:
            obstacles = pressing(status)
            news = [words.advice(each) for each in obstacles if each.kind not in self._advised]
            self._advised = {each.kind for each in obstacles}
            self.show_text("\n".join([words.one_line(status), *news]))

    def show_text(self, text: str) -> None:
        if self._live:
            from rich.text import Text

            self._live.update(Text(plain(text)), refresh=True)
        elif time.monotonic() >= self._next_line:
            self._next_line = time.monotonic() + LINE_EVERY_S
            say(text)


def full_report(client: Client, status: Status) -> str:
    return words.report(status, client.ring().members, dashboard_link(client.run, client.address))
