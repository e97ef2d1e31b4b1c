"""The one audit hook. It tells its listeners which files and variables this process uses through Python.

It sees nothing of what native code does. A run that depends on that must declare it. For other Pythons, see `scripts`.
"""

import enum
import importlib.util
import os
import re
import site
import sys
import sysconfig
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from types import FrameType, ModuleType
from typing import Any

from evoring.evaluate.startup import sitecustomize

OURS = os.path.join(os.path.dirname(os.path.dirname(os.path.dirname(__file__))), "")
MOST_WORDS = 256  # of one command, or of one shell script
SCRIPT_BYTES = 65_536
_LIBRARIES = sysconfig.get_path("stdlib"), *site.getsitepackages(), site.getusersitepackages(), OURS
_INSTALLED = tuple(os.path.join(each, "") for each in _LIBRARIES)
_COMMANDS = {"subprocess.Popen": 1, "os.system": 0, "os.posix_spawn": 1}  # the argument that holds the command
_WORDS = re.compile(r"""[^\s=<>;|&()'"]+""")
_SHELL = re.compile(rb"#!.*[/ ](ba|da|k|z)?sh\b")
_REMARKS = re.compile(r"(?<!\S)#.*|\becho\s[^\n;|&`$]*")
_OUTPUT = re.compile(r"""(?:[^\n;&|#\\`()<>'"]|<(?!<)|\|(?!\|)|'[^']*'|"[^"\\`(]*")*>>? *([\w./-]+)(?: 2>&1)?\s*""")
_REMOVALS = re.compile(r"(?<![^\s;&|(/])rm\s([^\n;|&`)<>]*)")
_DEAF = re.compile(r"python[\d.]*(?: +-[WX] *\S+| +-\w+)*? +-[bBdOPqsuv]*[EIS]")  # it does not load `sitecustomize`
_REDIRECTION = re.compile(r"(?<![<>])>>? *([\w./-]+)")
_HIDING = re.compile(rf"PYTHONPATH|\benv +-i|{_DEAF.pattern}")
_CONNECTIONS = "socket.connect", "socket.bind", "socket.sendto"
_NATIVE = "ctypes.dlopen", "sqlite3.connect"
_GLOBS = {"glob.glob": 0, "pathlib.Path.glob": 1, "pathlib.Path.rglob": 1}  # the argument that holds the pattern
_GO_BETWEENS = "os", "collections.abc", "_collections_abc", "posixpath", "string"  # they read for their caller
_HOME = os.path.expanduser.__code__  # it mostly leads to caches, which may move
_DEVICES = re.compile("/proc/|/sys/|/dev/(?!shm/)|/dev/shm/evoring")


class Use(enum.Enum):
    READ = enum.auto()
    UPDATE = enum.auto()  # a file in mode "r+", which may be only read
    CONNECT = enum.auto()  # likewise, a database or a file in mode "a+"
    WRITE = enum.auto()
    APPEND = enum.auto()
    REPLACE = enum.auto()  # another file is renamed to it
    REMOVE = enum.auto()  # a file or a folder; it may be renamed instead
    MAKE = enum.auto()  # a folder, a symbolic link, or the file to which a shell is sure to send its output
    LIST = enum.auto()
    ENTER = enum.auto()
    RUN = enum.auto()  # a program starts in this folder
    PASS = enum.auto()  # a word of its command, which may be a path
    MENTION = enum.auto()  # a file that a shell script of that command names
    QUOTE = enum.auto()  # a library reads a module by itself, as for a traceback or the key of a cache
    IMPORT_NEW = enum.auto()  # a module is imported after its file has changed during this call
    VARIABLE = enum.auto()


class Unwatched(str):
    """A path that evoring opens, and not the problem."""

    __slots__ = ()


_PLAIN = {"os.listdir": Use.LIST, "os.scandir": Use.LIST, "os.chdir": Use.ENTER, "sqlite3.connect": Use.CONNECT}
_REPORTED = _PLAIN | {"run": Use.PASS, "quote": Use.QUOTE, sitecustomize.IMPORT: Use.IMPORT_NEW}
_EVENTS = frozenset(
    (
        "open",
        "os.link",
        "os.mkdir",
        "os.symlink",
        sitecustomize.IMPORT,
        "os.rename",
        "os.remove",
        "shutil.rmtree",
        *_PLAIN,
        *_COMMANDS,
    )
)
_listeners: list[Callable[[Use, str], None]] = []
_iterated: dict[str, str] = {}
has_connected = False  # to a server, which may use files for it
has_passed_variables = False  # to a program, as a copy of the environment is
modules: set[str] = set()  # the sources that child Pythons have reported to import
has_native_code = False  # that may use files with no audit event. Python's own modules and msgspec do not
hides_pythons = False  # a command may start one that does not load `sitecustomize`
patterns: set[str] = set()  # Python's listings have given this process only names that match one of these
temporary: deque[str] = deque(maxlen=MOST_WORDS)  # the latest paths that `tempfile` has made up, each with a slash
removals: set[str] = set()  # the paths and patterns that this call's commands give to `rm`
redirected: dict[str, bool] = {}  # by path: whether this call's commands name it only to send their output there
has_deaf_python = False  # this call has started one that reads the project's modules, and does not report that
call_began_ns = 0  # by the clock of files


def listen(listener: Callable[[Use, str], None]) -> None:
    """The listener gets an absolute path or a variable's name, just before each use."""
    global has_native_code
    if not _listeners:
        files = [
            (name, vars(each).get("__file__")) for name, each in sys.modules.copy().items() if type(each) is type(sys)
        ]
        has_native_code |= any(_is_native(name, file) for name, file in files)
        sys.addaudithook(_hook)
        os.environ.__class__ = _Environment
    _listeners.append(listener)


def listen_to_stat(listener: Callable[[str], None]) -> None:
    """Neither Python nor the kernel has an event for it, and a score may be the size of a file."""
    plain = os.stat

    def stat(path: Any, **options: Any) -> os.stat_result:
        if isinstance(path, str | os.PathLike) and not _is_our_look(sys._getframe(1)):
            with suppress(OSError):
                listener(os.path.abspath(path))
        return plain(path, **options)

    stat.__module__, stat.__qualname__ = "os", "stat"  # by which it is pickled
    for functions in (os.supports_fd, os.supports_dir_fd, os.supports_follow_symlinks):
        functions.add(stat)
    os.stat = stat


def _is_our_look(frame: FrameType) -> bool:
    while frame.f_back and frame.f_globals.get("__name__") in ("genericpath", "posixpath"):
        frame = frame.f_back
    return frame.f_code.co_filename.startswith((OURS, "<frozen importlib"))


@contextmanager
def paused() -> Iterator[None]:
    """For evoring's own work on files, between calls of the problem."""
    listeners, _listeners[:] = _listeners[:], []
    try:
        yield
    finally:
        _listeners[:] = listeners


def is_installed(path: str) -> bool:
    """Also true of the folder of packages itself."""
    return f"{path}/".startswith(_INSTALLED) or "/site-packages/" in f"{path}/"


def variables_of(module: object) -> dict[str, Any]:
    """Of an entry of `sys.modules`. Unlike `vars`, it does not run a module that is imported lazily."""
    is_a_module = issubclass(type(module), ModuleType)
    return object.__getattribute__(module, "__dict__") if is_a_module else getattr(module, "__dict__", {})


def _is_native(module: str, file: object) -> bool:
    is_known = module in sys.stdlib_module_names or module.startswith("msgspec.")
    return module in ("_dbm", "_gdbm", "_tkinter") or (not is_known and str(file).endswith(".so"))


def _hook(event: str, arguments: tuple[Any, ...]) -> None:
    global has_connected, has_native_code
    if event in _NATIVE or (event == "import" and _is_native(*arguments[:2])):
        has_native_code = True
    if event in _CONNECTIONS or (event == "ctypes.dlsym" and arguments[1] == "socket"):
        has_connected = True
    elif event in ("tempfile.mkstemp", "tempfile.mkdtemp"):
        temporary.append(os.path.abspath(os.fsdecode(arguments[0])) + "/")
    elif event in _GLOBS:
        *folders, last = os.fsdecode(arguments[_GLOBS[event]]).split("/")
        patterns.update({*folders} - {"**"} | {last or "*"} if len(patterns) < MOST_WORDS else "*")
    elif event in _EVENTS:
        with suppress(OSError, ValueError, TypeError):  # a descriptor, or an argument that the call will refuse
            for use, name in _uses(event, arguments):
                if path := _path_of(use, name):
                    for listener in _listeners:
                        listener(use, path)


def reported(event: str, name: str, flags: int) -> tuple[Use, str] | None:
    """The use that another process has reported, if it counts."""
    if event == sitecustomize.IMPORT and flags < call_began_ns:
        return None
    use = _mode(flags) if event == "open" else _REPORTED.get(event, Use.REMOVE)
    if use is Use.LIST:
        patterns.add("*")
    if (path := _path_of(use, name)) and use is Use.READ and path.endswith(".py") and len(modules) < MOST_WORDS:
        modules.add(path)
    return (use, path) if path else None


def _path_of(use: Use, name: Any) -> str | None:
    if isinstance(name, Unwatched) or _DEVICES.match(path := os.path.abspath(os.fsdecode(name))):
        return None
    if use is Use.READ and path.endswith(".pyc"):
        path = importlib.util.source_from_cache(path)
    return None if "/__pycache__/" in path else path


def _mode(flags: int) -> Use:
    flags &= os.O_ACCMODE | os.O_CREAT | os.O_TRUNC | os.O_APPEND
    return {os.O_RDONLY: Use.READ, os.O_RDWR: Use.UPDATE}.get(flags, Use.APPEND if flags & os.O_APPEND else Use.WRITE)


def is_chosen(path: str) -> bool:
    """For a listener: whether the problem's own code has chosen the path of this use, and not a library."""
    frame: FrameType | None = sys._getframe(1)
    while frame and frame.f_code is not _hook.__code__:
        frame = frame.f_back
    return sitecustomize.is_chosen(path, frame and frame.f_back, is_installed)


def _uses(event: str, arguments: tuple[Any, ...]) -> Iterator[tuple[Use, Any]]:
    if event == "open":
        is_a_stamp = str(arguments[0]).endswith(".py") and _caller() == sitecustomize.STAMPER
        yield Use.QUOTE if is_a_stamp else _mode(arguments[2]), arguments[0]
        if arguments[2] & os.O_APPEND and arguments[2] & os.O_RDWR:
            yield Use.CONNECT, arguments[0]
    elif event == sitecustomize.IMPORT:
        yield from [(Use.IMPORT_NEW, arguments[0])] * (arguments[1] >= call_began_ns)
    elif event == "os.link":  # what is read by the new name makes no event under the old
        yield from [(Use.READ, arguments[0])] * (arguments[2] == -1)
    elif event in ("os.mkdir", "os.symlink"):
        name = arguments[event == "os.symlink"]
        yield from [(Use.MAKE, name)] * (arguments[2] == -1 and not os.path.isfile(name))
    elif event == "os.rename":
        yield Use.REPLACE, arguments[1]
        if arguments[2] == -1:  # otherwise the name leads from a folder's descriptor
            yield Use.REMOVE, arguments[0]
    elif event in ("os.remove", "shutil.rmtree"):
        if arguments[1] in (-1, None):
            yield Use.REMOVE, arguments[0]
    elif event in _COMMANDS:
        command, folder = arguments[_COMMANDS[event]], (event == "subprocess.Popen" and arguments[2]) or "."
        yield Use.RUN, folder
        parts = list(map(os.fsdecode, command if isinstance(command, list | tuple) else [command]))
        words = dict.fromkeys([*parts, *_WORDS.findall(" ".join(parts))][:MOST_WORDS])
        paths = [os.path.join(os.fsdecode(folder), word) for word in words]
        _note_redirections(" ".join(parts), folder)
        _note_commands(" ".join(parts), folder)
        _note_variables(" ".join(parts), None if event == "os.system" else arguments[-1])
        if (event == "os.system" or parts[:-1] == ["/bin/sh", "-c"]) and (output := _OUTPUT.fullmatch(parts[-1])):
            yield Use.MAKE, os.path.join(os.fsdecode(folder), output[1])
        for index, path in enumerate(paths):  # the list grows
            yield Use.PASS if index < len(words) else Use.MENTION, path
            _note_redirections(text := _script_at(path), folder)
            _note_commands(script := _REMARKS.sub("", text), folder)
            _note_variables(script)
            mentioned = list(dict.fromkeys(_WORDS.findall(script)))[:MOST_WORDS]
            named = (os.path.join(os.fsdecode(folder), word) for word in mentioned)
            paths += [each for each in named if os.path.isfile(each) and each not in paths]
    elif not sitecustomize.looks_for_packages(sys._getframe(2)):
        is_by_name = _PLAIN[event] is Use.LIST and not isinstance(arguments[0], int | Unwatched)
        if is_by_name and not (_is_a_glob(frame := sys._getframe(2)) or _is_our_look(frame)):
            patterns.add("*")
        yield _PLAIN[event], arguments[0] or "."


def _is_a_glob(frame: FrameType) -> bool:
    """Before Python 3.13, `pathlib` has a search of its own."""
    module, caller = frame.f_globals.get("__name__"), frame.f_back and frame.f_back.f_code.co_name
    return module == "glob" or (module == "pathlib" and caller in ("_select_from", "_iterate_directories"))


def begin_call(began_ns: int) -> None:
    global call_began_ns, has_deaf_python
    call_began_ns, has_deaf_python = began_ns, False
    removals.clear()
    redirected.clear()


def _note_redirections(commands: str, folder: Any) -> None:
    others = {os.path.basename(word) for word in _WORDS.findall(_REDIRECTION.sub(" ", commands))}
    for word in _REDIRECTION.findall(commands)[: max(0, MOST_WORDS - len(redirected))]:
        redirected.setdefault(os.path.realpath(os.path.join(os.fsdecode(folder), word)), True)
    redirected.update((path, False) for path in tuple(redirected) if os.path.basename(path) in others)


def _note_commands(commands: str, folder: Any) -> None:
    global has_deaf_python
    has_deaf_python |= bool(_DEAF.search(commands))
    if len(removals) < MOST_WORDS:
        words = _WORDS.findall(" ".join(_REMOVALS.findall(commands)))
        removals.update(os.path.realpath(os.path.join(os.fsdecode(folder), word)) for word in words)


def _note_variables(commands: str, given: Any = None) -> None:
    global has_passed_variables, hides_pythons
    has_passed_variables |= given is not None
    if commands:
        path = (os.environ if given is None or given is os.environb else given).get("PYTHONPATH", "")
        hides_pythons |= OURS not in str(path) or bool(_HIDING.search(commands))


def _caller() -> object:
    """For `_uses`: the name of the module that has caused the event."""
    frame = sys._getframe(2).f_back
    return frame and frame.f_globals.get("__name__")


def _script_at(path: str) -> str:
    """A shell script is a command that is kept in a file. Any other file gives no text."""
    with suppress(OSError, ValueError):
        if os.path.isfile(path) and (path.endswith(".sh") or (os.access(path, os.X_OK) and not _was_compiled(path))):
            with open(Unwatched(path), "rb") as file:
                if _SHELL.match(text := file.read(SCRIPT_BYTES)) or path.endswith(".sh"):
                    return os.fsdecode(text)
    return ""


def _was_compiled(path: str) -> bool:
    """By the snapshot's copy. A look at the file itself would pass for the problem's read before it builds it anew."""
    project, store, _ = map(os.getenv, sitecustomize.PLACES)
    with suppress(OSError), open(Unwatched(f"{store}/{os.path.relpath(path, project)}"), "rb") as copy:
        return copy.read(4) == b"\x7fELF"
    return False


def note_variable(name: str) -> None:
    for listener in _listeners:
        listener(Use.VARIABLE, name)


class _Environment(type(os.environ)):  # type: ignore[misc]
    """Python has no audit event for a variable. Reads by libraries, and copies of all variables, are not told."""

    def __iter__(self) -> Iterator[str]:
        for name in super().__iter__():
            _iterated[name] = name
            yield name

    def __getitem__(self, name: str) -> Any:
        frame = sys._getframe(1)
        while frame.f_back and frame.f_globals.get("__name__") in _GO_BETWEENS and frame.f_code is not _HOME:
            frame = frame.f_back
        if _iterated.get(name) is not name and not (
            is_installed(file := frame.f_code.co_filename) or "<frozen " in file
        ):
            note_variable(name)
        return super().__getitem__(name)
