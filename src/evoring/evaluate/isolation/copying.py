"""Makes one real copy of a snapshot."""

import os
import shutil
from collections.abc import Mapping
from pathlib import Path

from msgspec.structs import replace

from evoring.evaluate.project.contents import Digests, differing, some_of
from evoring.evaluate.project.snapshot import EXECUTABLE, input_digests
from evoring.model.errors import InvalidInput
from evoring.model.search import ProblemSettings


def is_under(name: str, others: Mapping[str, object]) -> bool:
    """It is one of them, or lies in one."""
    return name in others or any(str(each) in others for each in Path(name).parents)


def copy_files(store: Path, files: Digests, target: Path) -> None:
    """The copies are writable, and keep their times, which `make` compares."""
    for name, entry in files.items():
        (target / name if not entry else (target / name).parent).mkdir(parents=True, exist_ok=True)
        if entry:
            shutil.copy2(store / name, target / name)
            (target / name).chmod(0o755 if entry.endswith(EXECUTABLE) else 0o644)


def copy_inputs(settings: ProblemSettings, names: tuple[str, ...], target: Path) -> None:
    """Declared ones that lie in the project. The links in their folders stay links."""
    for name in sorted(names):  # so a folder comes before any that it holds
        source, path = settings.path_of(name), target / name
        path.parent.mkdir(parents=True, exist_ok=True)
        if not os.path.lexists(path):
            shutil.copytree(source, path, symlinks=True) if os.path.isdir(source) else shutil.copy2(source, path)
    for name in names:  # a read-only folder could not be emptied again
        for folder, _, _ in os.walk(target / name) if not (target / name).is_symlink() else ():
            os.chmod(folder, os.stat(folder).st_mode | 0o700)


def make_links(links: Mapping[str, bytes], target: Path) -> None:
    """The user's own. Make them last, so that nothing is copied through one."""
    for name, leads_to in links.items():
        if not (is_under(os.path.dirname(name), links) or os.path.lexists(path := target / name)):
            path.parent.mkdir(parents=True, exist_ok=True)
            path.symlink_to(os.fsdecode(leads_to))


def require_inputs(settings: ProblemSettings, names: tuple[str, ...], expected: Digests, copy: Path) -> None:
    """The originals may have been edited while they were copied."""
    inside = tuple(each for each in settings.inputs if os.path.normpath(each) in names)
    found = input_digests(replace(settings, directory=str(copy), inputs=inside))
    own = dict.fromkeys(names)
    if wrong := differing(found, {n: each for n, each in expected.items() if is_under(os.path.normpath(n), own)}):
        raise InvalidInput(f"its data is not as it was when the run began: {some_of(wrong)}")
