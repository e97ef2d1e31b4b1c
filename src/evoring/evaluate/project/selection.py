"""Chooses the files of a snapshot by their names and places. `credentials` then looks at their contents."""

import errno
import glob
import os
import re
import stat
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from fnmatch import fnmatchcase
from pathlib import Path

import msgspec
from msgspec.structs import replace

from evoring.evaluate.project.contents import is_an_idle_journal, own_cache, some_of, walk
from evoring.model.errors import InvalidInput
from evoring.model.files import STORE
from evoring.model.search import ProblemSettings, stays_inside

MOST_FILES, MOST_BYTES = 5000, 256_000_000
NAMES_FOR_A_PATTERN = 100  # one that leaves out more is recorded in place of their names
ABSENT = errno.ENOENT, errno.ENOTDIR, errno.EISDIR, errno.ELOOP, errno.EACCES  # any other error may pass
_MOST_LINKS = 40  # in a chain, as in Linux
_LOGINS = (
    ".env", ".env.*", "*.env", ".envrc", ".netrc", ".ssh", ".aws", ".config", ".gnupg", ".kube", ".docker", ".azure",
    ".git-credentials", ".pypirc", ".pgpass", ".ipython", ".jupyter", "operator.key",
    ".*_history", ".history", ".histfile", ".zhistory", ".Rhistory", ".bash_sessions", ".zsh_sessions",
)  # fmt: skip
# A link into one of these is followed, since git-annex and libraries' caches keep data there.
_CLUTTER = (
    ".git", ".hg", ".svn", ".idea", ".vscode", ".ipynb_checkpoints", ".*cache", ".local", ".DS_Store", ".*.sw?", "*~",
    ".nfs*", "nohup.out", "slurm-*.out", STORE, ".evoring-*", "evoring-work-*", f"*-{'[0-9a-f]' * 32}*.ticket",
)  # fmt: skip
_BESIDE_A_PEER = re.compile(r"peer-m?\d+(-\d+)?(\.\d+)?\.(log|lock|launcher)")
_OF_A_RING = re.compile(
    r"peer-m?\d+(-\d+)?(\.\d+|\.json)?|(started|contacts|given|function|fleet)\.json|launcher\.lock|launched"
    r"|finished|from|gathered(\.ok)?|trials|targets"
)
_OF_A_PEER = re.compile(r"evoring-v\d+\.peer-.*|check\.passes")


class Withheld:
    """What no snapshot may hold, by whatever link it is reached: all that is ignored or declared, and logins."""

    def __init__(self, settings: ProblemSettings, with_logins: bool = True) -> None:
        self._home = home = settings.path_of(".")
        patterns = dict.fromkeys(each for pattern in settings.ignore for each in _spellings(settings, pattern))
        self._paths = [each for each in patterns if each.startswith("/")]
        self._names = [each for each in (*patterns, *_LOGINS * with_logins) if "/" not in each]
        declared = map(settings.path_of, filter(None, (*settings.inputs, *settings.outputs, settings.trials_dir)))
        self.declared = {each for path in declared for each in (path, _in_its_real_folder(path))}
        self._above = {*_with_parents(home), *_with_parents(os.path.realpath(home))}

    def pattern_for(self, path: str) -> str:
        """The first that withholds this path of the project, if any."""
        return self._first_for(_places(path))

    def pattern_for_added(self, name: str, path: str) -> str:
        """A module from elsewhere is judged where it lies, and also as if its package lay in the project."""
        if not (inner := name.partition("/")[2]):
            return ""
        above = set(map(str, Path(path).parents[inner.count("/") :]))
        places = (*(each for each in _places(path) if each not in above), *_with_parents(f"{self._home}/{inner}"))
        return self._first_for(places) or self._first_for(above, by_name=False)

    def _first_for(self, places: Iterable[str], by_name: bool = True) -> str:
        for place in (each for each in places if each not in self._above):
            names = self._names if by_name else ()
            if pattern := _first_match(os.path.basename(place), names) or _first_match(place, self._paths):
                return pattern
            if place in self.declared:
                return place
        return ""


def ignored_among(settings: ProblemSettings, names: Iterable[str]) -> list[str]:
    """Those that `ignore` covers. It may have been edited since they were put in a snapshot."""
    if settings.is_a_call:  # each call of `minimize` checks what it ships
        return []
    withheld = Withheld(replace(settings, inputs=(), outputs=(), trials_dir=""))
    return [name for name in names if withheld.pattern_for(settings.path_of(name))]


class Selection:
    def __init__(self, settings: ProblemSettings, added: Mapping[str, Path]) -> None:
        """The `added` files join the project's under those names. Raises InvalidInput if they are too many."""
        self._home = home = settings.path_of(".")
        self.settings, self._withheld = settings, Withheld(settings)
        self._is_a_ring = _is_a_ring(home, os.listdir(home))
        self._own_logs = set(map(os.path.realpath, ("/dev/stdout", "/dev/stderr")))
        self._own_cache = os.path.realpath(own_cache())
        self._walked = Counter[str]()  # a part that is too large by itself is refused, so its walk is cut short
        self._by_pattern = defaultdict[str, list[str]](list)
        self._chosen = Withheld(settings, with_logins=False)
        self.unasked: list[str] = []  # logins and broken links, which are left out without the user's word
        self.files = {os.path.relpath(path, home): Path(path) for path in walk(home, self._skips) if path != home}
        self.files |= {name: path for name, path in added.items() if not self._skips_added(name, str(path))}
        _refuse_if_too_large({name: path.stat().st_size for name, path in self.files.items()}, home)

    def left_out(self) -> Iterator[str]:
        for pattern, names in self._by_pattern.items():
            shown = pattern.removeprefix(glob.escape(self._home)).lstrip("/")
            yield from [shown] if len(names) > NAMES_FOR_A_PATTERN and stays_inside(shown) else names

    def run_files_left_out(self) -> Iterator[Path]:
        """Where some may be."""
        for name in self.left_out():
            yield Path(self._home, name, "" if name.endswith(".toml") else "run.toml")

    def _skips(self, path: str) -> bool:
        name = os.path.relpath(path, self._home)
        top, printable = name.partition("/")[0], name.encode(errors="replace").decode()
        if path in self._withheld.declared or path.endswith("/__pycache__") or self._walked[top] > MOST_FILES:
            return True
        if is_an_idle_journal(path):  # it is not recorded as left out, since a log that gains entries is an edit
            return True
        pattern = self._withheld.pattern_for(path) or _first_match(os.path.basename(name), _CLUTTER)
        if pattern or not self._belongs(name, path):
            self._by_pattern[pattern].append(printable)
            is_needed = pattern in _LOGINS or not (pattern or os.access(path, os.R_OK) or "/.#" in path)  # Emacs's lock
            self.unasked += [printable] * (is_needed and not self._chosen.pattern_for(path))
            return True
        if name != printable:
            raise InvalidInput(f"the name {name!a} is not UTF-8 here. Rename the file, or list it in `problem.ignore`")
        self._walked[top] += 1
        return False

    def _skips_added(self, name: str, path: str) -> bool:
        if pattern := self._withheld.pattern_for_added(name, path):
            self._by_pattern[pattern].append(name)
        return bool(pattern)

    def _belongs(self, name: str, path: str) -> bool:
        if _BESIDE_A_PEER.fullmatch(os.path.basename(name)) or (self._is_a_ring and _OF_A_RING.fullmatch(name)):
            return False
        try:
            if stat.S_ISDIR(mode := os.stat(path).st_mode):
                return os.path.realpath(path) != self._own_cache and not _is_made_by_a_tool(path, os.listdir(path))
        except OSError as error:
            if error.errno in ABSENT:
                return False
            raise
        return stat.S_ISREG(mode) and os.access(path, os.R_OK) and os.path.realpath(path) not in self._own_logs


def _spellings(settings: ProblemSettings, pattern: str) -> Iterator[str]:
    """A user's pattern as one for bare names, if it can be that, and as those for full paths."""
    home, given = settings.path_of("."), os.path.normpath(os.path.expanduser(pattern))
    for each in dict.fromkeys((given, given.replace("**/", ""), glob.escape(given))):
        yield each
        for root in (home, os.path.realpath(home)):  # as in .gitignore, a leading slash may stand for the project
            yield os.path.normpath(f"{glob.escape(root).rstrip('/')}/{each.lstrip('/')}")
    path = Path(settings.path_of(given))
    folder = next(each for each in (*path.parents, Path("/")) if os.path.isdir(each))
    for rest in (name := str(path.relative_to(folder)), glob.escape(name)):
        yield os.path.join(glob.escape(os.path.realpath(folder)), rest)


def is_clutter(path: str) -> bool:
    """Whether it belongs to version control, an editor or a cache."""
    return bool(_first_match(os.path.basename(path), (*_CLUTTER, "__pycache__")))


def is_a_login(name: str) -> bool:
    return any(_first_match(each, _LOGINS) for each in name.split("/"))


def _first_match(text: str, patterns: Iterable[str]) -> str:
    return next((each for each in patterns if fnmatchcase(text, each)), "")


def _in_its_real_folder(path: str) -> str:
    return os.path.normpath(os.path.join(os.path.realpath(os.path.dirname(path)), os.path.basename(path)))


def _with_parents(path: str) -> Iterator[str]:
    while path.strip("/"):
        yield path
        path = os.path.dirname(path)


def _places(path: str) -> Iterator[str]:
    """The path, each that its links lead through, and the folders above those."""
    for _ in range(_MOST_LINKS):
        yield from _with_parents(os.path.abspath(path))
        if (real := _in_its_real_folder(path)) != path:
            yield from _with_parents(real)
        if not os.path.islink(real):
            return
        path = os.path.join(os.path.dirname(real), os.readlink(real).rstrip("/") or "/")


class _Export(msgspec.Struct):
    run_id: str
    problem: msgspec.Raw
    candidates: msgspec.Raw
    archive_entries: int


def _is_made_by_a_tool(folder: str, names: list[str]) -> bool:
    """Whether it is a virtual environment, or the folder of a ring, a peer, a backup or an export."""
    if "export.json" in names and (manifest := Path(folder, "export.json")).is_file():
        with suppress(PermissionError, ValueError, msgspec.DecodeError, RecursionError):
            return manifest.stat().st_size <= MOST_BYTES and bool(
                msgspec.json.decode(manifest.read_bytes(), type=_Export)
            )
    if "backup.json" in names and (mark := Path(folder, "backup.json")).is_file():
        with suppress(PermissionError), mark.open("rb") as file:
            if file.read(100).startswith(b'{"holds": "a backup of an evoring run'):
                return True
    is_a_database = "peer.db" in names and all(each.startswith("peer.db") for each in names)
    is_an_environment = "pyvenv.cfg" in names or "conda-meta" in names
    return is_a_database or is_an_environment or any(map(_OF_A_PEER.fullmatch, names)) or _is_a_ring(folder, names)


def _is_a_ring(folder: str, names: list[str]) -> bool:
    """A launcher takes its lock before it writes the run file."""
    has_our_lock = "launcher.lock" in names and not os.lstat(os.path.join(folder, "launcher.lock")).st_size
    return has_our_lock and ("run.toml" in names or all(map(_OF_A_RING.fullmatch, names)))


def _refuse_if_too_large(sizes: dict[str, int], home: str) -> None:
    size, count, largest = Counter[str](), Counter[str](), {}
    for name, each in sizes.items():
        size[name.partition("/")[0]] += each
        count[name.partition("/")[0]] += 1
    while size.total() > MOST_BYTES or count.total() > MOST_FILES:
        ((name, _),) = (size if size.total() > MOST_BYTES else count).most_common(1)
        over = "over " * (count[name] > MOST_FILES)
        largest[name] = f"{name} ({over}{size[name] / 1e6:,.0f} MB in {count[name]:,} files)"
        del size[name], count[name]
    if largest:
        raise InvalidInput(
            f"the project in {home} is too large for a snapshot, which holds {MOST_BYTES / 1e6:.0f} MB and "
            f"{MOST_FILES:,} files. Its largest parts are {some_of(list(largest.values()))}. If the fitness reads "
            f"them, add `inputs = {msgspec.json.encode(list(largest)[:20]).decode()}` under [problem]. Otherwise "
            'list them as `outputs` if it writes there, or as `ignore`, which also takes patterns such as "*.csv"'
        )
