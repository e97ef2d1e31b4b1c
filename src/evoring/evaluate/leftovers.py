"""Keeps the files that are cleared out of one slot's private folder, since they may be more than scratch files.

SLOT/left-0/   the latest version of each file, which takes no more room than any working folder would
SLOT/left-N/   what each of the latest failures has left. An older one's files move to left-0
SLOT/logs/     an empty file for each log. The pieces of a log are joined
"""

import filecmp
import os
import shutil
from collections.abc import Mapping
from pathlib import Path

from evoring.evaluate.contents import digest

FAILURES_KEPT = 3


class Leftovers:
    def __init__(self, slot: Path, tree: Path) -> None:
        self._slot, self._tree, self._latest = slot, tree, slot / "left-0"

    def mark_as_log(self, name: str) -> None:
        self._log_mark(name).parent.mkdir(exist_ok=True)
        self._log_mark(name).touch()

    def take(self, names: list[str], originals: Mapping[str, Path], has_failed: bool) -> None:
        """Out of the tree. A file that has an original is copied, because the loaded problem may have it open."""
        others = {name for name in names if not self._log_mark(name).exists()}
        aside = self._for_a_failure(sorted(others)) if has_failed and others else self._latest
        for name in names:
            self._keep(self._tree / name, aside if name in others else self._latest, name, originals.get(name))

    def _for_a_failure(self, names: list[str]) -> Path:
        counter = self._slot / "count"  # by its size
        number = counter.stat().st_size if counter.exists() else 0
        if not number or filecmp.cmpfiles(self._tree, self._slot / f"left-{number}", names, shallow=False)[0] != names:
            counter.touch()
            os.truncate(counter, number := number + 1)
            if number > FAILURES_KEPT:
                oldest = self._slot / f"left-{number - FAILURES_KEPT}"
                for path in [each for each in oldest.rglob("*") if each.is_file()]:
                    self._keep(path, self._latest, str(path.relative_to(oldest)), None)
                shutil.rmtree(oldest, ignore_errors=True)
        return self._slot / f"left-{number}"

    def _keep(self, path: Path, aside: Path, name: str, original: Path | None) -> None:
        _make_way_for(target := aside / name)
        if self._log_mark(name).exists() and target.exists():
            with path.open("rb") as piece, target.open("ab") as log:
                if original and piece.read(len(beginning := original.read_bytes())) != beginning:
                    piece.seek(0)
                shutil.copyfileobj(piece, log)
            if not original:
                path.unlink()
            return
        target.unlink(missing_ok=True)  # ext4 would write the new file to the disk before it replaced the old one
        shutil.copy2(path, target) if original else path.rename(target)

    def _log_mark(self, name: str) -> Path:
        return self._slot / "logs" / digest(name, 8).hex()


def _make_way_for(file: Path) -> None:
    """A name may be a file's in one evaluation, and a folder's in another."""
    if file.is_dir():
        shutil.rmtree(file)
    elif not file.parent.is_dir():
        for each in filter(Path.is_file, file.parents):
            each.unlink()
        file.parent.mkdir(parents=True)
