"""Makes a Python that the problem starts log the files that it uses (see `scripts`), and import from the snapshot.

It runs in any Python from 3.8, so it imports nothing of evoring, and little else.
"""

from __future__ import annotations

import os
import sys

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from types import FrameType
    from typing import Any

VARIABLE = "EVORING_USES"  # the path of the log, its identity, and the path of the checkpoints' own log
PLACES = "EVORING_PROJECT", "EVORING_SNAPSHOT", "EVORING_LEDGER"  # the arguments of `import_from_snapshot`
COPY = "EVORING_COPY"  # the arguments of `import_from_copy`, one a line
LEFT_OUT = "EVORING_LEFT_OUT"  # patterns, one a line, for the modules that the snapshot lacks on purpose
IMPORT = "evoring.import"  # an audit event, with a module's real file and the time of its last change
STAMPER = "numba.core.caching"  # it reads a module only to stamp a cache, of which each snapshot has its own
_OWN = b"[3,"  # so begins the ledger's note on a file that the problem writes
_TAKES_ARGS, _TAKES_KEYWORDS = 4, 8  # flags of a code object


def looks_for_packages(frame: FrameType) -> bool:
    """An import lists the folders of `sys.path`, and so does a search for plugins. That does not make them data."""
    is_metadata = frame.f_globals.get("__name__") in ("importlib.metadata", "importlib_metadata")
    return is_metadata or frame.f_code.co_filename.startswith("<frozen importlib")


def is_among_packages(path: str) -> bool:
    return "/site-packages/" in f"{path}/" or "/dist-packages/" in f"{path}/"


def is_chosen(path: str, frame: FrameType | None, is_installed: Callable[[str], bool]) -> bool:
    """Whether the user's code opens the path itself, or has passed it or a hidden folder above it to a library."""
    called = None
    while frame and (is_installed(file := frame.f_code.co_filename) or file.startswith("<frozen ")):
        called, frame = frame, frame.f_back
    if not (frame and called):
        return bool(frame)
    code = called.f_code
    values: list[object] = []
    count = code.co_argcount + code.co_kwonlyargcount
    count += bool(code.co_flags & _TAKES_ARGS) + bool(code.co_flags & _TAKES_KEYWORDS)
    for value in map(called.f_locals.get, code.co_varnames[:count]):
        value = [*value.values()] if type(value) is dict else value
        values += value if isinstance(value, (list, tuple)) else [value]
    given = (os.path.abspath(os.path.expanduser(each)) for each in values if isinstance(each, (str, os.PathLike)))
    return any(f"{path}/".startswith(f"{each}/") and "/." not in path[len(each) :] for each in given)


def identity(path: str) -> str:
    """The log's path holds the numbers of a process and a descriptor, which may come to stand for another file."""
    status = os.stat(path)
    return f"{status.st_dev}:{status.st_ino}:{status.st_nlink}"


def report_to(log: str, expected: str, lasting_log: str = "") -> None:
    libraries = os.path.dirname(os.__file__), os.path.dirname(os.path.dirname(os.path.dirname(__file__))) + "/"
    reported: set[tuple[str, int, str]] = set()

    def is_installed(path: str) -> bool:
        return f"{path}/".startswith(libraries) or is_among_packages(path)

    def append(file: str, entry: str) -> None:
        descriptor = os.open(file, os.O_WRONLY | os.O_APPEND)
        try:
            os.write(descriptor, os.fsencode(f"{entry}\0"))
        finally:
            os.close(descriptor)

    def report(event: str, name: Any, flags: int, frame: FrameType) -> None:
        path = os.path.abspath(os.fsdecode(name))
        if (
            path not in (log, lasting_log)
            and not is_installed(path)
            and (event, flags, path) not in reported
            and identity(log) == expected
        ):
            is_own = is_chosen(path, frame, is_installed)
            append(log, f"{event} {flags} {is_own:d} {path}")
            if event in ("open", "run") and not flags & os.O_ACCMODE and lasting_log and os.access(path, os.F_OK):
                append(lasting_log, f"{os.stat(path).st_ctime_ns} {path}")
            reported.add((event, flags, path))

    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        try:
            if event == "open":
                is_quoted = sys._getframe(1).f_globals.get("__name__") in ("tokenize", STAMPER)
                report("quote" if is_quoted else event, arguments[0], arguments[2], sys._getframe(1))
            elif event == IMPORT:
                report(event, arguments[0], arguments[1], sys._getframe(1))
            elif event == "os.link":
                report("open", arguments[0], os.O_RDONLY, sys._getframe(1))
            elif event == "cpython.run_file":
                report("run", arguments[0], 0, sys._getframe())
            elif event == "os.rename":
                report("open", arguments[1], os.O_WRONLY, sys._getframe(1))
            elif event == "os.remove" and arguments[1] in (-1, None):
                report(event, arguments[0], 0, sys._getframe(1))
            elif event in ("os.listdir", "os.scandir") and not looks_for_packages(sys._getframe(1)):
                report(event, arguments[0] or ".", 0, sys._getframe(1))
        except Exception:  # a descriptor, a bad argument or a worker that has gone must not fail the program
            return

    sys.addaudithook(hook)


def import_from_snapshot(project: str, store: str, ledger: str) -> None:
    """`inspect` and tracebacks, which read by `tokenize`, get the same text.

    The project's modules have no bytecode, which Python takes for current if the size and the second are the same.
    """
    from importlib import machinery

    def name_of(path: str) -> str | None:
        for each in (os.path.abspath(path), os.path.realpath(path)) if not is_among_packages(path) else ():
            if f"{each}/".startswith(os.path.join(project, "")) and not each.startswith(os.path.dirname(os.__file__)):
                return each[len(project) :].lstrip("/")
        return None

    def source_of(path: str) -> str:
        name = name_of(path) if isinstance(path, str) else None
        if not name or not os.path.isfile(f"{store}/{name}"):
            return path
        try:
            sys.audit(IMPORT, path, os.stat(path).st_ctime_ns)
            with open(f"{ledger}/files/{name}", "rb") as note:
                return path if note.read(len(_OWN)) == _OWN else f"{store}/{name}"
        except OSError:
            return f"{store}/{name}"

    def get_code(loader: Any, module: str) -> Any:
        if name_of(path := loader.get_filename(module)) is None:
            return plain_get_code(loader, module)
        return loader.source_to_code(loader.get_data(source_of(path)), path)

    def finder_for(entry: str) -> Any:
        if (name := name_of(entry or ".")) is None or not os.path.isdir(os.path.join(store, name)):
            raise ImportError("the snapshot has no such folder")
        return _finder(os.path.abspath(entry), os.path.normpath(os.path.join(store, name)))

    def redirect(tokenize: Any) -> None:
        plain_open = tokenize.open
        tokenize.open = lambda filename: plain_open(source_of(filename))

    class ForTokenize(machinery.SourceFileLoader):
        """Importing it here would slow every start, and hide the project's namesakes of what it imports."""

        @classmethod
        def find_spec(cls, name: str, path: Any = None, target: Any = None) -> Any:
            spec = machinery.PathFinder.find_spec(name) if name == "tokenize" else None
            if spec and spec.origin and name_of(spec.origin) is None and type(spec.loader) is cls.__base__:
                spec.loader = cls(name, spec.origin)
            return spec

        def exec_module(self, module: Any) -> None:
            super().exec_module(module)
            redirect(module)

    if "tokenize" in sys.modules:
        redirect(sys.modules["tokenize"])
    else:
        sys.meta_path.insert(0, ForTokenize)
    plain_get_code = machinery.SourceFileLoader.get_code
    machinery.SourceFileLoader.get_code = get_code  # type: ignore[method-assign,assignment]
    sys.path_hooks.insert(0, finder_for)
    sys.path_importer_cache.clear()


def import_from_copy(copy: str, *homes: str) -> Callable[[str], str]:
    """Gives what leads a path from the project into the copy. Its modules have no bytecode, for the reason above."""
    from importlib import machinery

    def is_own(path: str) -> bool:
        return f"{os.path.realpath(path)}/".startswith(f"{copy}/")

    def moved(path: str) -> str:
        places = (copy + path[len(home) :] for home in homes if f"{path}/".startswith(f"{home}/"))
        return next((each for each in places if os.path.exists(each) and is_own(each)), path)

    def get_code(loader: Any, module: str) -> Any:
        source = moved(os.path.abspath(path := loader.get_filename(module)))
        if not source.startswith(f"{copy}/"):
            return plain_get_code(loader, module)
        return loader.source_to_code(loader.get_data(source), path)

    plain_get_code = machinery.SourceFileLoader.get_code
    machinery.SourceFileLoader.get_code = get_code  # type: ignore[method-assign,assignment]
    sys.path[:] = map(moved, sys.path)
    for hook in [module for name, module in sys.modules.items() if name.startswith("__editable__")]:  # setuptools'
        getattr(hook, "MAPPING", {}).update({name: moved(path) for name, path in getattr(hook, "MAPPING", {}).items()})
    return moved


def _finder(folder: str, copy: str) -> Any:
    """It finds the snapshot's modules even if their files have been renamed since."""
    from importlib import machinery

    loaders = (
        (machinery.ExtensionFileLoader, machinery.EXTENSION_SUFFIXES),
        (machinery.SourceFileLoader, machinery.SOURCE_SUFFIXES),
        (machinery.SourcelessFileLoader, machinery.BYTECODE_SUFFIXES),
    )
    in_the_copy = machinery.FileFinder(copy, *loaders)

    class Finder(machinery.FileFinder):
        def find_spec(self, name: str, target: Any = None) -> Any:
            spec = in_the_copy.find_spec(name)
            if spec is None or not spec.origin:
                self.invalidate_caches()
                added = super().find_spec(name)
                if added and added.origin:
                    return None if _hides_another(name, added.origin, folder) else added
                if spec is None:
                    return added
            if spec.origin:
                spec.origin = spec.loader.path = folder + spec.origin[len(copy) :]  # type: ignore[union-attr]
            if spec.submodule_search_locations:
                spec.submodule_search_locations = [os.path.join(folder, name.rpartition(".")[2])]
            return spec

    return Finder(folder, *loaders)


def _hides_another(module: str, path: str, folder: str) -> bool:
    """A module that came after the snapshot hides no other. A stranger's, in a folder like /tmp, is never run."""
    status = os.stat(folder)
    if status.st_mode & 0o022 and os.stat(path).st_uid not in (os.getuid(), status.st_uid):
        return True
    from importlib.machinery import PathFinder

    elsewhere = [each for each in sys.path if not f"{os.path.abspath(each)}/".startswith(f"{folder}/")]
    elsewhere = [
        each for each in elsewhere if each.startswith((sys.prefix, sys.base_prefix)) or is_among_packages(each)
    ]
    other = None if "." in module else PathFinder.find_spec(module, elsewhere)
    if not (other and other.origin):
        return False
    if not (is_among_packages(other.origin) or hasattr(sys.modules.get("fnmatch"), "fnmatchcase")):
        return True  # the next import might need this very module
    from fnmatch import fnmatchcase

    name = os.path.relpath(os.path.realpath(folder) + path[len(folder) :], os.environ.get(PLACES[0]))
    return not any(fnmatchcase(f"/{name}/", f"*/{each}/*") for each in os.environ.get(LEFT_OUT, "").splitlines())


if __name__ == "sitecustomize":
    if all(each in os.environ for each in PLACES):
        import_from_snapshot(*(os.environ[each] for each in PLACES))
    if COPY in os.environ:
        import_from_copy(*os.environ[COPY].split("\n"))
    if VARIABLE in os.environ:
        report_to(*os.environ[VARIABLE].split(" "))
    sys.path[:] = [each for each in sys.path if each != os.path.dirname(__file__)]
    _this = sys.modules.pop(__name__)
    try:
        __import__(__name__)  # the one that this one hides
    except ImportError:
        sys.modules[__name__] = _this
