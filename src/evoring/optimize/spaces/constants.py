"""The parts of a space that do not vary. A structure is JSON, so it holds a label for each: the constant itself if JSON
has it, and otherwise its name. The function gets the very object.
"""

import ast
import re
import sys
from contextlib import suppress
from types import BuiltinFunctionType, FunctionType, ModuleType, NoneType
from typing import Any, NamedTuple

import msgspec

from evoring.model.candidate import Structure, canonical
from evoring.model.errors import InvalidInput

LABEL_CHARACTERS = 200
_ADDRESS = re.compile(r" at 0x[0-9a-fA-F]+")


class Constant(NamedTuple):
    label: Structure
    value: Any


def labelled(value: Any) -> Constant:
    with suppress(InvalidInput):
        canonical(plain := _plain(value))
        return Constant(plain if type(plain) is float else msgspec.json.decode(canonical(plain)), value)
    return Constant(name_of(value), value)


def is_stateless(value: object) -> bool:
    """Whether this is a plain value or code, which holds no parameter and which an evaluation cannot change."""
    return type(value) in (str, bytes, int, float, bool, complex, NoneType) or isinstance(
        value, type | FunctionType | BuiltinFunctionType | ModuleType
    )


def name_of(value: object) -> str:
    """The same in every process."""
    if isinstance(value, set | frozenset):
        return f"{{{', '.join(sorted(map(name_of, value)))}}}"
    name = getattr(value, "__name__", None)
    text = name if isinstance(name, str) else _ADDRESS.sub("", " ".join(repr(value).split()))
    return text[:LABEL_CHARACTERS].encode(errors="backslashreplace").decode()


def stored(constant: Constant) -> list[Any]:
    """As JSON. Reading a folder runs no code, so only Python's literals and numpy's values can be restored."""
    value = constant.value
    if _is_numpy(value) and value.dtype.kind in "biufU":
        return [constant.label, repr(value.tolist()), value.dtype.str]
    return [constant.label, repr(value) if type(value).__module__ == "builtins" else "", ""]


def restored(label: Structure, literal: str, dtype: str) -> Constant:
    """The label stands for what cannot be restored."""
    try:
        value = float(literal) if literal in ("inf", "-inf", "nan") else ast.literal_eval(literal)
    except (ValueError, SyntaxError):
        return Constant(label, label)
    if dtype:
        import numpy

        value = numpy.array(value, dtype)[()]
    return Constant(label, value)


def _plain(value: Any) -> object:
    if _is_numpy(value) and value.size <= LABEL_CHARACTERS:
        return value.tolist()
    return value


def _is_numpy(value: object) -> bool:
    numpy = sys.modules.get("numpy")
    return numpy is not None and isinstance(value, numpy.generic | numpy.ndarray)
