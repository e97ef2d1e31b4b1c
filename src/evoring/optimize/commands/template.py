"""The files of which each evaluation gets a copy."""

import os
import re
import shutil
from collections.abc import Iterator
from fnmatch import fnmatchcase
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from evoring.evaluate.project.contents import some_of, walk
from evoring.evaluate.project.plan import given_plan
from evoring.evaluate.project.selection import Withheld, is_clutter
from evoring.evaluate.watch import audit
from evoring.evaluate.watch.audit import Unwatched
from evoring.model.errors import InvalidInput
from evoring.model.search import ProblemSettings
from evoring.optimize.commands import shell
from evoring.optimize.commands.placeholders import Placeholders, Values

HELD_BYTES = 1_000_000  # where a snapshot protects a larger file, that is copied from the disk
_HEAD_BYTES = 8192  # a file with a zero among these is no text
_FROM_WINDOWS = re.compile(rb"\xef\xbb\xbf#!|#!.*\r\n")
_PYTHON = re.compile(rb"#!.*python")


class _File(NamedTuple):
    source: str
    is_executable: bool
    content: bytes | None
    placeholders: tuple[str, ...]
    code: str  # these two make its `shell.Place`
    is_data: bool = True


class Times(dict[str, int]):
    """Of the files, by name. They are no part of a function's hash, since a checkout changes them all."""


class Template:
    """It is read once. So `minimize` hashes and sends it as a part of the function, and no later edit reaches it."""

    _times = Times()  # by default it has none

    def __init__(
        self,
        top: str | None,
        command: str,
        marks: Placeholders,
        fill: list[str] | None,
        results: set[str],
        settings: ProblemSettings,
    ) -> None:
        """Old `results` are left out, so that none can pass for a new one. Links to `inputs` stay links."""
        self._marks, self._holds_all, inputs = marks, settings.is_a_call, settings.inputs
        self._folders: list[str] = []
        self._files: dict[str, _File] = {}
        self._links: dict[str, str] = {}
        self._inputs: dict[str, str] = {}  # links too, with paths from the working folder
        if not top:
            return
        _require_whole(top, results)
        if not os.path.exists(top):
            raise InvalidInput(f"the template {top} does not exist")
        home, here = top if os.path.isdir(top) else os.path.dirname(top) or os.curdir, replace(settings, directory=".")
        with audit.paused():
            ignored = Withheld(replace(here, inputs=()), with_logins=False)
            declared = Withheld(replace(here, ignore=(), outputs=(), trials_dir=""), with_logins=False)

        def covers(rules: Withheld, path: str) -> bool:
            with audit.paused():
                return bool(rules.pattern_for(os.path.abspath(path)))

        def is_ignored(path: str) -> bool:
            return covers(ignored, path) and not covers(declared, path)

        def skips(path: str) -> bool:
            name, real = os.path.relpath(path, home), os.path.realpath(path)
            is_an_inner_link = os.path.islink(path) and Path(real).is_relative_to(os.path.realpath(home))
            if (real in old and not is_an_inner_link) or is_clutter(path) or is_ignored(path):
                return True
            return os.path.islink(path) and self._link(name, home, inputs)

        old = {os.path.realpath(os.path.join(home, each)) for each in results}
        self._times, pinned = Times(), given_plan().times
        if is_ignored(top):
            raise InvalidInput(f"the template {top} is in `ignore`, so no evaluation would get it; take it out")
        for path in walk(top, skips):
            name = os.path.relpath(path, home)
            if os.path.isdir(path):
                self._folders.append(name)
            elif os.path.isfile(path):
                self._files[name] = self._read(name, path, fill)
                self._times[name] = pinned.get(os.path.relpath(path)) or os.stat(Unwatched(path)).st_mtime_ns
        callers = [command, *(_decoded(each.content or b"") for each in self._files.values() if each.code)]
        for name, file in self._files.items():
            code, is_data = shell.of_a_file(name, bool(file.code), callers) if file.placeholders else shell.Place()
            content = None if covers(declared, file.source) else file.content
            self._files[name] = file._replace(content=content, code=code, is_data=is_data)

    def held_files(self) -> list[str]:
        """Those that go wherever this object does, by their paths from the working folder."""
        return [os.path.relpath(file.source) for file in self._files.values() if file.content is not None]

    def _link(self, name: str, home: str, inputs: tuple[str, ...]) -> bool:
        """False for one that leads to anything else. That is copied, or a write through it would reach all."""
        target, top = Path(home, name).resolve(), Path(home).resolve()
        if target.is_relative_to(top):
            self._links[name] = os.path.relpath(target, (top / name).parent)
            return True
        for each in inputs:
            if target.is_relative_to(place := Path(each).expanduser().resolve()):
                self._inputs[name] = str(each / target.relative_to(place))
        return name in self._inputs

    def _read(self, name: str, path: str, fill: list[str] | None) -> _File:
        is_listed = fill is None or any(fnmatchcase(name, os.path.normpath(each)) for each in fill)
        with open(path, "rb") as file:
            content, facts = file.read(_HEAD_BYTES), os.fstat(file.fileno())
            is_text, is_small = is_listed and 0 not in content, self._holds_all or facts.st_size <= HELD_BYTES
            content += file.read() if is_text or is_small else b""
        found = sorted(self._marks.found_in(_decoded(content))) if is_text else []
        if found and fill is None and (name.endswith(".py") or _PYTHON.match(content)):
            raise InvalidInput(
                f"{name} has {found[0]}, which may be a parameter or Python's own. List the files in which to fill in "
                'parameters, as in `fill = ["case.deck"]`'
            )
        is_executable = bool(facts.st_mode & 0o100)
        is_a_script = shell.is_a_script(name, content)
        held = content if found or is_small else None
        return _File(path, is_executable, held, tuple(found), f"the script {name}" * is_a_script)

    def placeholders(self) -> Iterator[tuple[str, shell.Place]]:
        return (
            (each, shell.Place(file.code, file.is_data)) for file in self._files.values() for each in file.placeholders
        )

    def doubts(self) -> Iterator[str]:
        """What may be why a command has failed."""
        for name, file in self._files.items():
            if _FROM_WINDOWS.match(file.content or b""):
                yield f"The script {name} has Windows line endings or a BOM, with which Linux cannot start it.\n"

    def copy(self, folder: Path, values: Values) -> None:
        for name in self._folders:
            (folder / name).mkdir(exist_ok=True)
        for name, file in self._files.items():
            if file.placeholders:
                content = file.content or Path(file.source).read_bytes()
                text = self._marks.fill(_decoded(content), values, file.code, file.is_data)
                (folder / name).write_bytes(text.encode(errors="surrogateescape"))
            elif file.content is None:
                shutil.copyfile(file.source, folder / name)
            else:
                (folder / name).write_bytes(file.content)
            if file.is_executable:
                (folder / name).chmod(0o755)
            if not file.placeholders and (time := self._times.get(name)):  # `make` compares the times
                os.utime(folder / name, ns=(time, time))
        for name, target in self._links.items():
            (folder / name).symlink_to(target)
        for name, target in self._inputs.items():
            (folder / name).symlink_to(Path(target).expanduser().resolve())


def _require_whole(top: str, results: set[str]) -> None:
    """A program may do without a file that the snapshot has left out, and would then score another problem."""
    withheld = (name for name in given_plan().withheld if Path(name).absolute().is_relative_to(os.path.abspath(top)))
    with audit.paused():
        missing = [name for name in withheld if not (os.path.lexists(name) or os.path.relpath(name, top) in results)]
    if missing:
        names = msgspec.json.encode(missing[:20]).decode()
        raise InvalidInput(
            f"evaluations would lack the template's {some_of(missing)}, as a snapshot has no logins, keys, private "
            f"files or broken links. If the program does without that, add `ignore = {names}` under [problem]. "
            f"Otherwise add `inputs = {names}`, and put a copy on each machine"
        )


def _decoded(content: bytes) -> str:
    return content.decode(errors="surrogateescape")
