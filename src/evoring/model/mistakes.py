"""Turns msgspec's verdict on a settings file into a sentence that names the key and the nearest valid choice."""

import difflib
import re
from collections.abc import Iterable, Iterator
from typing import Any

import msgspec
from msgspec import inspect

_KINDS: dict[type[inspect.Type], str] = {
    inspect.IntType: "a whole number",
    inspect.FloatType: "a number",
    inspect.StrType: "text in quotes",
    inspect.BoolType: "true or false",
    inspect.ListType: "a list",
    inspect.VarTupleType: "a list",
    inspect.DictType: "a table",
    inspect.StructType: "a table",
}


def explain(error: msgspec.ValidationError, document: dict[str, Any], schema: type) -> str:
    verdict, _, location = str(error).partition(" - at `$")
    root = inspect.type_info(schema)
    name = location.rstrip("`").removeprefix(".")
    value, choices = _follow(re.findall(r"[^.\[\]]+", name), document, root)
    prefix = f"{name}." if name else ""
    if unknown := re.fullmatch(r"Object contains unknown field `(.*)`", verdict, re.DOTALL):
        return f"unknown key {_shown(prefix + unknown[1])}; {_nearest_key(unknown[1], prefix, choices, root)}"
    if missing := re.fullmatch(r"Object missing required field `(.*)`", verdict):
        return f"the key {prefix}{missing[1]} is missing"
    if advice := _nearest_value(value, choices):
        return f"{name} cannot be {_shown(value)}: {advice}"
    return f"{name}: {verdict}" if name else verdict


def _follow(path: list[str], value: Any, root: inspect.Type) -> tuple[Any, list[inspect.Type]]:
    """The value at `path` and the types that it may have; no types if the path is ambiguous."""
    choices = _choices(root, value)
    for step in path:
        inner: list[inspect.Type] = []
        if isinstance(value, list) and step.isdigit():
            value = value[int(step)]
            inner = [choice.item_type for choice in choices if isinstance(choice, inspect.CollectionType)]
        elif isinstance(value, dict) and step in value:
            value = value[step]
            for struct in _structs(choices):
                inner += [field.type for field in struct.fields if field.encode_name == step]
                inner += [inspect.LiteralType((struct.tag,))] if struct.tag_field == step and struct.tag else []
        choices = [choice for each in inner for choice in _choices(each, value)]
    return value, choices


def _choices(kind: inspect.Type, value: Any) -> list[inspect.Type]:
    """Flatten a union. Of tagged tables, keep the one that the value names, if it names one."""
    if isinstance(kind, inspect.Metadata):
        return _choices(kind.type, value)
    if not isinstance(kind, inspect.UnionType):
        return [] if isinstance(kind, inspect.NoneType) else [kind]
    choices = [choice for member in kind.types for choice in _choices(member, value)]
    table = value if isinstance(value, dict) else {}
    named: list[inspect.Type] = [each for each in _structs(choices) if table.get(each.tag_field, ()) == each.tag]
    return named or choices


def _structs(choices: Iterable[inspect.Type]) -> list[inspect.StructType]:
    return [choice for choice in choices if isinstance(choice, inspect.StructType)]


def _nearest_key(key: str, prefix: str, choices: list[inspect.Type], root: inspect.Type) -> str:
    here = [field.encode_name for struct in _structs(choices) for field in struct.fields]
    misplaced = [path for path in _paths(root) if path.rpartition(".")[2] == key]
    if misplaced:
        return f"did you mean {misplaced[0]}?"
    if not here:
        return "none is allowed there"
    return f"the nearest valid key is {prefix}{nearest(key, here)} (valid here: {', '.join(here)})"


def _paths(kind: inspect.Type) -> Iterator[str]:
    for struct in _structs([kind]):
        for field in struct.fields:
            yield field.encode_name
            yield from (f"{field.encode_name}.{path}" for path in _paths(field.type))


def _nearest_value(value: Any, choices: list[inspect.Type]) -> str:
    words = [str(word) for choice in choices if isinstance(choice, inspect.LiteralType) for word in choice.values]
    if words and (isinstance(value, str) or all(isinstance(choice, inspect.LiteralType) for choice in choices)):
        return f'the nearest valid value is "{nearest(str(value), words)}" (valid: {", ".join(words)})'
    if len(choices) != 1 or type(choices[0]) not in _KINDS:
        return ""
    choice = choices[0]
    if isinstance(choice, inspect.IntType | inspect.FloatType):
        return _nearest_number(value, choice)
    expected = {inspect.StrType: str, inspect.DictType: dict, inspect.StructType: dict}.get(type(choice), list)
    return "" if isinstance(value, expected) else f"it must be {_KINDS[type(choice)]}"


def _nearest_number(value: Any, kind: inspect.IntType | inspect.FloatType) -> str:
    bounds = {"at least": kind.ge, "above": kind.gt, "at most": kind.le, "below": kind.lt}
    rule = ", ".join([_KINDS[type(kind)]] + [f"{word} {bound}" for word, bound in bounds.items() if bound is not None])
    try:
        nearest: float = float(value)
        nearest = nearest if kind.ge is None else max(nearest, kind.ge)
        nearest = nearest if kind.le is None else min(nearest, kind.le)
        nearest = round(nearest) if isinstance(kind, inspect.IntType) else nearest
    except (TypeError, ValueError, OverflowError):
        return f"it must be {rule}"
    valid = nearest == nearest and (kind.gt is None or nearest > kind.gt) and (kind.lt is None or nearest < kind.lt)
    return f"it must be {rule}; the nearest valid value is {nearest}" if valid else f"it must be {rule}"


def nearest(word: str, valid: Iterable[str]) -> str:
    return difflib.get_close_matches(word[:200].lower(), valid, n=1, cutoff=0)[0]


def _shown(value: Any) -> str:
    if isinstance(value, list | dict):  # which also keeps a misplaced secret out of the message
        return "this list" if isinstance(value, list) else "this table"
    text = msgspec.json.encode(value).decode() if isinstance(value, str | bool) else str(value)
    return text if len(text) <= 80 else text[:77] + "..."
