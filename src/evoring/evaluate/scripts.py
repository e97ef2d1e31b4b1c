"""The scripts and modules that a problem may run or import after it has loaded, as its source tells.

An edit to one stops a noisy run, so a word that only happens to be a file's name is not enough.
"""

import ast
import os
import re
import warnings
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from itertools import takewhile

from evoring.evaluate.contents import existing, read

SUFFIXES = (".py", ".sh")
_SCRIPT = re.compile(r"[\w./-]+\.(?:py|sh)\b")
_MODULE = re.compile(r"""(?:(?<!\S)-m|(?:^|["';])\s*(?:import|from))\s+([\w.]+)""", re.MULTILINE)
_SHELL_REMARK = re.compile(r"(?:^|\s)#.*|^\s*echo\b[^;&|$`\n]*", re.MULTILINE)
_JOINERS = {"join", "joinpath", "Path"}
_IMPORTERS = {"__import__", "import_module", "run_module"}
_SPEAKER = re.compile(r"print|debug|info|warn|warning|critical|\w*(?:error|exception|exit)|infeasible", re.IGNORECASE)


def scripts_of(sources: Mapping[str, bytes]) -> set[str]:
    """Those that the sources, by path, may run or import later, and so on from them."""
    found: set[str] = set()
    unread = list(sources.items())
    while unread:
        path, source = unread.pop()
        homes = ["."] if path in sources else [".", os.path.dirname(path)]  # a script imports from beside it
        names = list(_names_in(path, source))
        new = set(existing(os.path.join(home, name) for home in homes for name in names)) - found
        found |= new
        unread += ((each, read(each)) for each in new)
    return found


def joined_files(sources: Mapping[str, bytes]) -> set[str]:
    """Those that Python sources name in parts, as in `Path(__file__).parent / "data" / "flights.db"`."""
    return {
        file
        for path, source in sources.items()
        for tree in _parsed(source)
        for node in ast.walk(tree)
        for file in existing(_joined(node, os.path.dirname(path)))
    }


def path_parts(sources: Iterable[bytes]) -> set[str]:
    """Whatever their strings could mean as the name of one file or folder."""
    nodes = (node for source in sources for tree in _parsed(source) for node in ast.walk(tree))
    texts = (node.value for node in nodes if isinstance(node, ast.Constant) and isinstance(node.value, str))
    return {part for text in texts for part in text.split("/")}


def _parsed(source: bytes) -> list[ast.AST]:
    with suppress(SyntaxError, ValueError, RecursionError), warnings.catch_warnings(action="ignore"):
        return [ast.parse(source)]
    return []


def _joined(node: ast.AST, folder: str) -> list[str]:
    """The literal end of such a path, in the working folder and in the source's own."""
    parts = [*takewhile(lambda part: part is not None, reversed(_parts(node)))]
    if isinstance(node, ast.Constant) or not parts:
        return []
    name = os.path.join(*map(str, reversed(parts)))
    return [name, os.path.join(folder, name)]


def _parts(node: ast.AST) -> list[str | None]:
    """None for what is no literal."""
    parts: list[str | None] = []
    while isinstance(node, ast.BinOp) and isinstance(node.op, ast.Div):
        parts = _parts(node.right) + parts
        node = node.left
    if isinstance(node, ast.Call) and _name_of(node.func) in _JOINERS:
        return [part for each in node.args for part in _parts(each)] + parts
    return [node.value if isinstance(node, ast.Constant) and isinstance(node.value, str) else None, *parts]


def _names_in(path: str, source: bytes) -> Iterator[str]:
    if path.endswith(".sh"):
        yield from _in_command(_SHELL_REMARK.sub("", source.decode(errors="replace")))
        return
    nodes = _parsed(source)
    while nodes:
        node = nodes.pop()
        yield from _in_node(node, os.path.dirname(path))
        yield from (name for name in _joined(node, os.path.dirname(path)) if name.endswith(SUFFIXES))
        nodes += (each for each in ast.iter_child_nodes(node) if not _is_prose(each, node))


def _in_node(node: ast.AST, folder: str) -> Iterator[str]:
    match node:
        case ast.Import(names):
            yield from (file for each in names for file in _files_of(each.name))
        case ast.ImportFrom(module, names, level):
            home = os.path.join(folder, *[".."] * (level - 1)) if level else ""
            yield from (os.path.join(home, file) for each in names for file in _files_of(f"{module or ''}.{each.name}"))
        case ast.Call(function, [ast.Constant(str(module)), *_]) if _name_of(function) in _IMPORTERS:
            yield from _files_of(module)
        case ast.List(words) | ast.Tuple(words):
            yield from _in_command(
                " ".join(str(each.value) if isinstance(each, ast.Constant) else "?" for each in words)
            )
        case ast.Constant(str(text)):
            yield from _in_command(text)


def _is_prose(node: ast.AST, parent: ast.AST) -> bool:
    """A docstring or a message."""
    is_said = isinstance(parent, ast.Call) and bool(_SPEAKER.fullmatch(_name_of(parent.func)))
    is_help = isinstance(parent, ast.keyword) and parent.arg in ("help", "description", "epilog")
    is_text = isinstance(node, ast.Constant | ast.JoinedStr)
    return is_text and (is_said or is_help or isinstance(parent, ast.Expr | ast.Assert))


def _name_of(function: ast.expr) -> str:
    return function.attr if isinstance(function, ast.Attribute) else getattr(function, "id", "")


def _in_command(text: str) -> Iterator[str]:
    yield from _SCRIPT.findall(text)
    for module in _MODULE.findall(text):
        yield from _files_of(f"{module}.__main__")


def _files_of(module: str) -> Iterator[str]:
    """With its packages."""
    path = ""
    for part in filter(None, module.split(".")):
        path = os.path.join(path, part)
        yield from (f"{path}.py", f"{path}/__init__.py")
