"""Finds a figure by its label, in a log, in JSON or in a table. See journal/reading-results.md.

The last mention counts, even if it is no number. What stands before the label is its *qualifier*, as in `delta Cd`.
A mention overrules another only if that has the same qualifier, or a longer one.
"""

import bisect
import json
import re
from collections.abc import Iterator
from contextlib import suppress
from typing import Any, NamedTuple

from evoring.optimize.commands import tables
from evoring.optimize.commands.numbers import Unreadable, is_numeric, number_in, rest_of

_LOOK_BACK = 200  # characters in which a qualifier is looked for
_LEVELS = {"TRACE", "DEBUG", "INFO", "NOTICE", "WARN", "WARNING", "ERROR"}
_COUNTER = re.compile(r"(?i)(?:(?:time)?step|it|iter|iteration|epoch|time|t|cycle|round|gen|generation|batch)\.?")
_ENDS_A_PHRASE = re.compile(r"(?:[,;:|\]}>({\[#=!]|\.\.|--|\*\*|\d\))$|=|^[*\u2022]$")
_COUNT = re.compile(r"[\W_]*\d[\d\W_TZeE]*(?<!%)")  # a number, a time or a date
_OPERAND = re.compile(r"[\w)] *[/*+^] *\Z")  # as in "Cl/Cd"
_VALUE = r"""["']?(?P<word>[^\s,;|}\])"']*)"""
_ANOTHER = r"[ \t,]+[+-]?\.?\d[\w.+-]*[ \t]*(?:$|[,)]|[ \t][+-]?\.?\d)"  # a second value, as in "Cd, Cl = 1, 2"
_OBJECT = re.compile(r"""\{\s*["']""")
_BRACE = re.compile(r'"(?:[^"\\\n]|\\.)*+"|[{}]')
_YAML_PARENT = re.compile(r"( *)([a-z_][\w-]*): *")


class Mention(NamedTuple):
    word: str | None  # None: it could be any of several
    qualifier: tuple[str, ...]
    lines: tuple[str, ...]
    is_sure: bool = True  # otherwise it is never read, but no earlier one counts against it
    bare: int = 0  # 1: a line like `Cd 0.3`. 2: one like `0.3 Cd`, as `writing Cd` also is


class _Brace(NamedTuple):
    place: int
    depth: int  # after it
    begin: int  # of the outermost object


def last_word(label: str, text: str) -> str | None:
    """None if there is no mention. Raises Unreadable."""
    mentions, doubts = _Text(label, text).mentions(), []
    for last in mentions:
        if last.is_sure and (not last.bare or is_numeric(last.word or "")):
            break
        doubts.append(last)
    else:
        return None
    if last.word is None:
        raise Unreadable(f"has several numbers that could be the last `{label}`", *last.lines)
    for later in doubts:
        if later.bare == last.bare if later.bare else _differ(later, last):
            raise Unreadable(f"has `{label}` again, in a line that cannot be read", *last.lines, *later.lines)
    seen = {last.qualifier}
    for earlier in mentions if last.qualifier else ():
        if earlier.is_sure and earlier.qualifier not in seen and is_numeric(earlier.word or ""):
            seen.add(earlier.qualifier)
            if _differ(earlier, last) and not _overrules(last.qualifier, earlier.qualifier):
                one, other = (" ".join((*each.qualifier, label)) for each in (earlier, last))
                both = f"(both `{one:.60}` and, later, `{other:.60}`)"
                raise Unreadable(f"has `{label}` with different words before it", *earlier.lines, *last.lines, both)
    return last.word


def _differ(one: Mention, other: Mention) -> bool:
    return number_in(one.word or "") != number_in(other.word or "")


def _overrules(later: tuple[str, ...], earlier: tuple[str, ...]) -> bool:
    is_final = later[-1].lower() == "final" and len(earlier) >= len(later)
    return is_final or earlier[: len(later)] == later


class _Text:
    def __init__(self, label: str, text: str) -> None:
        self._label, self._text = label, text.replace(json.dumps(label), f'"{label}"')
        self._lines = self._text.split("\n")
        name = re.escape(label)
        self._whole = re.compile(rf"(?<!\w)(?<!\w[.-]){name}(?:(?!\w)|(?<!\w))")
        self._assigned = re.compile(rf"""["']?[ \t]*(?:[=:]|(?<=[=:]))[ \t]*{_VALUE}""")
        self._near = re.compile(rf"(?: ?\[[^\]]*\]| \([^)]*\))? *(?:[ \t=:,;|~\u2248]|is |->|=>|\.\.+)+{_VALUE}")
        self._among = re.compile(rf"(?:[ ,]+\w+){{1,20}} *[=:] *{_VALUE}{_ANOTHER}")
        self._bare = re.compile(rf"\s*(?:{name}\s+(\S+)|(\S+)\s+{name})\s*")
        self._braces = list(_braces_in(self._text)) if re.search(rf"""{name}["']\s*:""", self._text) else []
        self._ends = {each.begin: each.place + 1 for each in self._braces}  # of the objects that may be valid

    def mentions(self) -> Iterator[Mention]:
        """The last first."""
        start = done = len(self._text) + 1
        for at in reversed(range(len(self._lines))):
            start -= len(line := self._lines[at]) + 1
            if self._label not in line or start >= done:
                continue
            found = list(self._whole.finditer(line))
            if found and not any(self._assigned.match(line, each.end()) for each in found):
                if cell := tables.under(self._label, self._lines, at):
                    yield Mention(cell.word, (), cell.lines, cell.is_sure)
                    continue
                if bare := self._bare.fullmatch(line):
                    yield Mention(bare[1] or bare[2], (), (line,), bare=bare.lastindex or 0)
                    continue
            for each in (each for each in reversed(found) if start + each.start() < done):
                brace = self._brace_before(start + each.start())
                if brace.depth and (keys := self._keys_in(brace.begin, self._ends.pop(brace.begin, 0))):
                    done = brace.begin
                    yield from keys
                elif mention := self._in_a_line(at, each, brace):
                    yield mention

    def _brace_before(self, place: int) -> _Brace:
        at = bisect.bisect(self._braces, place, key=lambda each: each.place)
        return self._braces[at - 1] if at else _Brace(0, 0, 0)

    def _keys_in(self, begin: int, end: int) -> list[Mention]:
        """A key at the top goes before any that is nested."""
        with suppress(ValueError, RecursionError):
            document = json.loads(source := self._text[begin:end], parse_float=str, parse_int=str, parse_constant=str)
            found = [((), document[self._label])] if self._label in document else list(_nested(self._label, document))
            before = _qualifier(self._text[max(0, begin - _LOOK_BACK) : begin].rpartition("\n")[2])
            words = ((path, each if isinstance(each, str) else json.dumps(each)) for path, each in reversed(found))
            return [Mention(word, (*before, *path), (" ".join(source[:1000].split()),)) for path, word in words]
        return []

    def _in_a_line(self, at: int, label: re.Match[str], brace: _Brace) -> Mention | None:
        line = self._lines[at]
        before = line[max(0, label.start() - _LOOK_BACK) : label.start()]
        before = re.sub(r".*[:=] ?[-+.]?\d\S* +/ +\Z", "", before) if " / " in before else before  # "acc: 1 / Cd: 2"
        if _OPERAND.search(before):
            return None
        if not (value := self._assigned.match(line, label.end())):
            near = self._among.match(line, label.end()) or self._near.match(line, label.end())
            return Mention(word, (), (line,), False) if near and is_numeric(word := near["word"].rstrip(".")) else None
        word = value["word"].removesuffix(".") if value["word"].count(".") > 1 else value["word"]
        if re.search(r"[^\W\d]\w*[ ,]+\Z", before) and re.match(_ANOTHER, line[value.end() : value.end() + 80]):
            return Mention(None, (), (line,))
        qualifier = _qualifier(before.rstrip("\"'"))
        if brace.depth > 1:  # it is no JSON, so each nested key counts as another
            qualifier = (f"{{{brace.place}}}",)
        elif brace.depth and not line.startswith(("'", '"'), label.end()):  # it is in a text, and is no key
            qualifier = ("{", *qualifier)
        elif before.isspace() and line[label.end() : label.end() + 1] == ":":
            qualifier = self._parent_of(at, len(before))
        return Mention(word + rest_of(word, line[value.end() : value.end() + 40]), qualifier, (line,))

    def _parent_of(self, at: int, indent: int) -> tuple[str, ...]:
        """The key above a nested one of YAML."""
        above = (self._lines[each] for each in range(at - 1, max(-1, at - _LOOK_BACK), -1))
        outer = next((each for each in above if each[:indent].strip()), "")
        return (parent[2],) if (parent := _YAML_PARENT.fullmatch(outer)) else ()


def _qualifier(before: str) -> tuple[str, ...]:
    """The words since the last punctuation, without a logger's prefix or a counter such as `step 2`."""
    words = ["", "", *before.split()]
    for at in reversed(range(2, len(words))):
        word, previous = words[at], words[at - 1]
        is_a_dash = word == "-" and before.endswith(" ") and (previous in _LEVELS or not previous[:1].isalpha())
        is_named = previous[-1:].isalpha() and previous not in _LEVELS and not _COUNTER.fullmatch(previous)
        is_a_value = re.search(r"[a-z][:=] ?[-+.]?\d\S*\Z", f"{previous[-2:]} {word}")  # as in "time: 1.2s"
        if word in _LEVELS or is_a_dash or is_a_value or _ENDS_A_PHRASE.search(word):
            return tuple(words[at + 1 :])
        if _COUNT.fullmatch(word) and not is_named:
            return tuple(words[at + 1 :])
        if is_named and re.match(r"[-+.]?\d", word):  # `Trial 1` and `Trial 2` are one qualifier
            words[at] = "N"
    return tuple(words[2:])


def _braces_in(text: str) -> Iterator[_Brace]:
    """Those of what looks like JSON. `json` is to say whether it is."""
    end = 0
    while opening := _OBJECT.search(text, end):
        depth, end = 0, len(text)
        for each in (each for each in _BRACE.finditer(text, opening.start()) if each[0] in "{}"):
            yield _Brace(each.start(), depth := depth + (1 if each[0] == "{" else -1), opening.start())
            if not depth:
                end = each.end()
                break


def _nested(label: str, value: Any, path: tuple[str, ...] = ()) -> Iterator[tuple[tuple[str, ...], Any]]:
    """The items of a list have one path, so the last counts."""
    if isinstance(value, dict) and label in value:
        yield path, value[label]
    elif isinstance(value, dict):
        for key, each in value.items():
            yield from _nested(label, each, (*path, key))
    elif isinstance(value, list):
        for each in value:
            yield from _nested(label, each, path)
