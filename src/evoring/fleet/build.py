"""The files of this very evoring and of the run's packages, as they are installed here.

Hosts may reach no package index, and this evoring may be in none. So they get copies, and all run the same bytes.
"""

import importlib.util
import itertools
import json
import os
import re
import sys
import sysconfig
from collections.abc import Iterable, Iterator
from contextlib import suppress
from importlib import metadata
from pathlib import Path
from urllib.parse import unquote, urlsplit

from msgspec.structs import replace

from evoring.evaluate.project.contents import digest, walk
from evoring.evaluate.project.outgoing import how_to_send, in_words
from evoring.evaluate.project.packages import imports_of
from evoring.evaluate.project.plan import ADDED
from evoring.evaluate.project.privacy import plain_name
from evoring.evaluate.project.selection import is_clutter
from evoring.evaluate.project.snapshot import input_files
from evoring.evaluate.project.withholding import staying_now
from evoring.model.errors import InvalidInput
from evoring.model.search import Run, stays_inside
from evoring.system.terminal import warn

ABI = str(sysconfig.get_config_var("SOABI"))
SITE = f"lib/python{sys.version_info.major}.{sys.version_info.minor}/site-packages"

Files = dict[str, Path]  # by their paths on the host

_REQUIREMENT = re.compile(r"([\w.-]+) *(?:\[([^\]]*)\])?")
_EXTRA = re.compile(r"""extra *== *["']([^"']+)""")


def files_for(run: Run) -> Files:
    """By their paths in a virtual environment. A module that is installed as editable comes from where it lies."""
    wanted = ["evoring", *run.reference.requirements.values()]
    wanted += ["polars"] * any(key.startswith("log ") for key in run.identity)  # only the reader of logs imports it
    files, listed = Files(), set[str]()
    for each in _with_requirements(wanted):
        installed = dict(_installed(each))
        listed |= {name.split("/")[3].partition(".")[0] for name in installed if name.startswith(SITE)}
        files |= _without_what_stays(run, each, installed)
    own = {Path(name.removesuffix("/__init__.py")).stem for name in run.project.files if name.endswith(".py")}
    imported = imports_of(run) if run.problem.has_project else ()
    modules = {*run.reference.packages, *run.reference.requirements, *imported} - own
    files = {name: path for name, path in files.items() if not name.startswith(f"{SITE}/evoring/")}
    files.update(_of_module("evoring"))
    for module in sorted(modules - listed - {"evoring"}):
        files |= _sendable(run, dict(_of_module(module)))
    return {name: path for name, path in files.items() if path.is_file()}


def inputs_for(run: Run) -> Files:
    """Those that lie inside the project; any other must be on each host already.

    Raises InvalidInput if one must stay here, since no peer runs without all of them.
    """
    problem, files = run.problem, Files()
    for name in filter(stays_inside, map(os.path.normpath, filter(None, (*problem.inputs, problem.seed_from)))):
        if not name.startswith("~") and os.path.exists(top := problem.path_of(name)):
            files |= {name + each.removeprefix(top): Path(each) for each in input_files(problem, name)}
    if reasons := staying_now(replace(run, problem=replace(problem, inputs=())), files).values():
        raise InvalidInput(
            f"the inputs hold {in_words(reasons)}, which no other machine gets. Move that out of them, and give a new "
            f"--dir, or `update --rescore` if the search has begun.{how_to_send(reasons)}"
        )
    return files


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


def _without_what_stays(run: Run, distribution: metadata.Distribution, files: Files) -> Files:
    """`pip install FOLDER` copies the user's files, which so lose their places and their modes."""
    source = json.loads(distribution.read_text("direct_url.json") or "{}").get("url", "")
    folder, home = Path(unquote(urlsplit(source).path)).resolve(), Path(run.problem.path_of(".")).resolve()
    if not (source.startswith("file:") and folder.is_dir()) or distribution.name == "evoring":
        return files
    if not (run.problem.has_project and folder.is_relative_to(home)):  # there the snapshot has decided
        code = {name: path for name, path in files.items() if name.startswith(SITE) and ".dist-info/" not in name}
        files = {name: files[name] for name in files.keys() - code} | _sendable(run, code, folder)
    if not (folder.is_relative_to(home) or home.is_relative_to(folder)):
        return files
    left_out, sent = _endings(run.project.left_out), _endings(run.project.files)

    def stays(name: str) -> bool:
        above = itertools.accumulate(name.split("/"), os.path.join)
        return "__pycache__/" in name or (name not in sent and not left_out.isdisjoint(above))

    return {name: path for name, path in files.items() if not stays(name.removeprefix(f"{SITE}/"))}


def _endings(names: Iterable[str]) -> set[str]:
    return {name.split("/", skipped)[-1] for name in names for skipped in range(name.count("/") + 1)}


def _of_module(module: str) -> Iterator[tuple[str, Path]]:
    try:
        spec = importlib.util.find_spec(module)
    except (ImportError, ValueError):
        return
    if spec and spec.submodule_search_locations:
        for top in map(Path, spec.submodule_search_locations):
            for path in filter(Path.is_file, map(Path, walk(str(top), _is_no_part_of_a_package))):
                yield f"{SITE}/{module}/{path.relative_to(top)}", path
    elif spec and spec.has_location and spec.origin:
        yield f"{SITE}/{Path(spec.origin).name}", Path(spec.origin)


def _is_no_part_of_a_package(path: str) -> bool:
    if os.path.basename(os.path.dirname(path)) == "__pycache__":
        return not path.endswith(f".{sys.implementation.cache_tag}.pyc")
    return not path.endswith("/__pycache__") and (is_clutter(path) or os.path.exists(f"{path}/pyvenv.cfg"))


def _sendable(run: Run, files: Files, source: Path | None = None) -> Files:
    """Of one of the user's own packages, perhaps installed from `source`. Bytecode may be of a module that stays."""
    named = {
        f"{ADDED}modules/{name.removeprefix(f'{SITE}/')}": name
        for name, path in files.items()
        if "/__pycache__/" not in name and path.is_file()
    }
    paths = copies = {name: files[each] for name, each in named.items()}
    if source:
        tops = {name: source / "src" if (source / "src" / plain_name(name)).exists() else source for name in named}
        paths = {name: top / plain_name(name) for name, top in tops.items()}
    home = Path(run.problem.path_of(".")) if run.problem.has_project else Path(os.devnull)
    modules = [name for name in paths if name.endswith(".py") and name.count("/") > 1]
    modules = [name for name in modules if name.split("/", 2)[2] == "__init__.py"] or modules  # of the usual mode
    code = [str(paths[name]) for name in modules if not paths[name].is_relative_to(home)]
    reasons = staying_now(run, paths, code, copies)
    if reasons:
        warn(f"the hosts are not sent {in_words(reasons.values())}.{how_to_send(reasons.values())}")
    return {each: files[each] for name, each in named.items() if name not in reasons}
