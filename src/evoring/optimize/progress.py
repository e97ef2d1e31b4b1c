"""A progress bar on standard error: redrawn in place in a terminal or a notebook, and a line now and then elsewhere."""

import shutil
import sys
import time

from evoring.model.winner import with_error
from evoring.optimize.reports import Progress
from evoring.system.terminal import plain

LINE_EVERY_S = 5.0
BAR_WIDTH = 20


class ProgressBar:
    def __init__(self, total: int | None, visible: bool) -> None:
        self._total, self._visible = total, visible
        self._redraws = sys.stderr.isatty() or "ipykernel" in sys.modules
        self._drawn = 0  # characters on the current line
        self._began = time.monotonic()
        self._next_line = self._began + LINE_EVERY_S

    def show(self, progress: Progress, is_last: bool = False) -> None:
        now = time.monotonic()
        if not self._visible or not (self._redraws or is_last or now >= self._next_line):
            return
        self._next_line = now + LINE_EVERY_S
        count = f"{progress.evaluations:,} evaluations"
        if self._total:
            bar = "#" * (BAR_WIDTH * min(progress.evaluations, self._total) // self._total)
            count = f"[{bar:{BAR_WIDTH}}] {progress.evaluations:,}/{self._total:,}"
        parts = [count, f"{now - self._began:.0f} s"]
        parts += [f"best {with_error(progress.best, progress.standard_error)}"] if progress.best is not None else []
        parts += [f"{progress.failures:,} failed"] if progress.failures else []
        parts += [f"{progress.remaining_s:.0f} s left"] if progress.remaining_s else []
        self._write(", ".join(parts)[: shutil.get_terminal_size().columns - 1], stays=is_last or not self._redraws)

    def note(self, text: str) -> None:
        self._write(f"evoring: {plain(text.rstrip())}", stays=True)

    def _write(self, text: str, stays: bool) -> None:
        erase = f"\r{' ' * self._drawn}\r" if self._drawn else ""
        print(erase + text, end="\n" if stays else "", file=sys.stderr, flush=True)
        self._drawn = 0 if stays else len(text)
