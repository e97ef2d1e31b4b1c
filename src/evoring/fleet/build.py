"""The files of this very evoring and of the run's packages, as they are installed here.

Hosts may reach no package index, and this evoring may be in none. So they get copies, and all run the same bytes.
"""

import importlib.util
import os
import re
import sys
import sysconfig
from collections.abc import Iterable, Iterator
from contextlib import suppress
from importlib import metadata
from pathlib import Path

from evoring.evaluate.project.contents import digest
from evoring.evaluate.project.packages import imports_of
from evoring.evaluate.project.privacy import may_be_data
from evoring.evaluate.project.selection import Withheld
from evoring.model.search import Run

ABI = str(sysconfig.get_config_var("SOABI"))
SITE = f"lib/python{sys.version_info.major}.{sys.version_info.minor}/site-packages"

Files = dict[str, Path]  # by their paths on the host

_REQUIREMENT = re.compile(r"([\w.-]+) *(?:\[([^\]]*)\])?")
_EXTRA = re.compile(r"""extra *== *["']([^"']+)""")


def files_for(run: Run) -> Files:
    """By their paths in a virtual environment. A module that is installed as editable comes from where it lies."""
    wanted = ["evoring", *run.reference.requirements.values()]
    files = {name: path for each in _with_requirements(wanted) for name, path in _installed(each)}
    own = {Path(name.removesuffix("/__init__.py")).stem for name in run.project.files if name.endswith(".py")}
    imported = imports_of(run) if run.problem.has_project else ()
    modules = {*run.reference.packages, *run.reference.requirements, *imported} - own
    listed = {name.split("/")[3].partition(".")[0] for name in files if name.startswith(SITE)}
    files = {name: path for name, path in files.items() if not name.startswith(f"{SITE}/evoring/")}
    for module in sorted({"evoring", *modules - listed}):
        files.update(_of_module(module, Withheld(run.problem)))
    return {name: path for name, path in files.items() if path.is_file()}


def name_of(files: Files) -> str:
    states = {name: path.stat() for name, path in files.items() if not name.endswith(".pyc")}
    return digest([ABI, sorted((name, each.st_size, each.st_mtime_ns) for name, each in states.items())], 8).hex()


def _with_requirements(wanted: Iterable[str]) -> Iterator[metadata.Distribution]:
    """One that is meant for another platform is not installed here, so only the markers of extras matter."""
    waiting, seen = list(wanted), set[tuple[str, ...]]()
    while waiting:
        if not (match := _REQUIREMENT.match(waiting.pop())) or match.groups("") in seen:
            continue
        seen.add(match.groups(""))
        extras = {each.strip() for each in (match[2] or "").split(",")}
        with suppress(metadata.PackageNotFoundError):
            yield (found := metadata.distribution(match[1]))
            waiting += [
                each for each in found.requires or () if extras & {*_EXTRA.findall(each)} or not _EXTRA.search(each)
            ]


def _installed(distribution: metadata.Distribution) -> Iterator[tuple[str, Path]]:
    """Without the hooks of an editable install, which name paths of this machine."""
    for file in distribution.files or ():
        name = os.path.normpath(f"{SITE}/{file}")
        if name.startswith((f"{SITE}/", "bin/")) and not file.name.lstrip("_").startswith("editable"):
            yield name, Path(str(distribution.locate_file(file)))


def _of_module(module: str, withheld: Withheld) -> Iterator[tuple[str, Path]]:
    """A package's folder may hold more than code, so what is hidden, ignored or more private than it stays here."""
    try:
        spec = importlib.util.find_spec(module)
    except (ImportError, ValueError):
        return
    if spec and spec.submodule_search_locations:
        for top in map(Path, spec.submodule_search_locations):
            readers = max((_readers(each) for each in top.glob("*.py")), default=0)
            for path in filter(Path.is_file, top.rglob("*")):
                name = f"{module}/{path.relative_to(top)}"
                is_private = module != "evoring" and (
                    readers & ~_readers(path)
                    or not may_be_data(name)
                    or withheld.pattern_for_added(f"./{name}", str(path))
                )
                is_other_bytecode = "/__pycache__/" in name and not name.endswith(
                    f".{sys.implementation.cache_tag}.pyc"
                )
                if not ("/." in name or is_private or is_other_bytecode):
                    yield f"{SITE}/{name}", path
    elif spec and spec.has_location and spec.origin:
        yield f"{SITE}/{Path(spec.origin).name}", Path(spec.origin)


def _readers(path: Path) -> int:
    return path.stat().st_mode & 0o044
