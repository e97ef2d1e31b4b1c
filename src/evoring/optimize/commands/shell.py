"""Tells where a parameter's text could become code: in a line for `sh`, in an argument, or in a file."""

import os
import re
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

_PLAIN = re.compile(r"[\w@%+=:,./-]+")
_BEGINS_A_COMMAND = re.compile(r"""[;&|$`<>\\'"\n\r]""")
_FLAG_FOR_CODE = re.compile(r"-[a-z]*c|-e|--eval")  # as in `bash -lc`, `python -c` and `perl -e`
_BEGINNING = r"(?:^|[;&|({\n]|\b(?:if|then|else|do|while|exec|time|nohup|command) )[ \t]*"  # of a command
_TAKES_CODE = re.compile(
    rf"(?:{_BEGINNING}(?:eval|ssh) [^;&|\n]*"
    r"|(?<![^\s;&|(/])(?:(?:ba|da|k|z|t?c)?sh|python[\d.]*|perl) +(?:-\S+ +)*-[A-Za-z]*[ce][a-z]* +(?:-\S+ +)*\S*)\Z"
)
_SYNTAX = re.compile(r"""\\.|\$?\(|<<|[)'"`]|(?<!\S)#""", re.DOTALL)
_SCRIPTS = ".sh", ".bash", ".zsh", ".ksh", ".csh", ".py", ".slurm", ".sbatch", ".pbs", ".mk"
_MAKEFILES = "Makefile", "makefile", "GNUmakefile"
_DATA = ".json", ".csv", ".tsv", ".xml", ".yaml", ".yml", ".toml", ".ini", ".txt", ".dat", ".deck", ".inp"
_SHELL = r"(?<![^\s;&|(/])(?:(?:ba|da|k|z|t?c)?sh|sbatch|make +-f) +(?:-\S+ +|< *)*"
_FOLDER = r"(?:\$\([^()\n]*\)|`[^`\n]*`|\$(?!\()|[^\s;&|$`=]){0,200}/"
_RUNS_A_FILE = rf"""(?:(?:{_SHELL}|{_BEGINNING}(?:source|\.) +)(?:{_FOLDER})?|{_BEGINNING}{_FOLDER})["']?"""


class Place(NamedTuple):
    code: str = ""  # what it is, in words. Empty: nothing will run it
    is_data: bool = True  # otherwise it is a file of no known kind, and only may be run

    def takes(self, items: Iterable[object]) -> bool:
        if self.is_data:
            return not (self.code and is_odd(items))
        return not any(isinstance(each, str) and _BEGINS_A_COMMAND.search(each) for each in items)

    def in_words(self) -> str:
        other = "" if self.is_data else ". If nothing runs that file, end its name in .txt, .dat or .deck"
        return (
            f"{self.code}, where it could run as code. Make it a word of the command, and have the script read that "
            f"argument{other}"
        )


def is_odd(items: Iterable[object]) -> bool:
    return any(isinstance(each, str) and not _PLAIN.fullmatch(each) for each in items)


def is_a_script(name: str, content: bytes) -> bool:
    return (
        content.startswith((b"#!", b"\xef\xbb\xbf#!"))
        or name.endswith(_SCRIPTS)
        or os.path.basename(name) in _MAKEFILES
    )


def of_a_file(name: str, is_a_script: bool, callers: Iterable[str]) -> Place:
    """`callers` are the command and the template's scripts."""
    run = re.compile(rf"{_RUNS_A_FILE}{re.escape(os.path.basename(name))}(?![\w.-])")
    if is_a_script or any(map(run.search, callers)):
        return Place(f"the script {name}")
    return Place() if name.lower().endswith(_DATA) else Place(f"the file {name}", is_data=False)


def of_arguments(words: Sequence[str]) -> Iterator[str]:
    """What each is, if it may be code. The words have plain text in place of their parameters."""
    for at, word in enumerate(words):
        if at and (_FLAG_FOR_CODE.fullmatch(words[at - 1]) or _TAKES_CODE.search(" ".join((*words[:at], "")))):
            yield f"the argument of {words[at - 1]}"
        else:
            yield "a longer argument of the command" * is_odd([word])


def in_a_line(line: str, spans: Iterable[tuple[int, int]]) -> Iterator[tuple[str, bool]]:
    """For each span in turn: what it stands in if that may be code, and whether it is all of a quotation."""
    opened: list[tuple[str, int]] = []  # each with where its contents begin
    place = 0
    for start, end in spans:
        while place <= start and (mark := _SYNTAX.search(line, place, start + 1)) and mark.start() < start:
            place, inner = mark.end(), opened[-1][0] if opened else ""
            if inner == "'" and mark[0].startswith("\\"):
                place -= 1
            elif mark[0] == {"(": ")", "$(": ")"}.get(inner, inner) and inner != "<<":
                opened.pop()
            elif inner in ("'", "`", "<<") or (inner == '"' and mark[0] not in ("$(", "`")):
                continue
            elif mark[0] == "#":
                place = (line + "\n").index("\n", place)
            elif mark[0] != ")" and not mark[0].startswith("\\"):
                opened.append((mark[0], place))
        is_escaped = place == start + 1 and line[start - 1] == "\\"
        inner, begins = opened[-1] if opened else ("", 0)
        is_quoted = inner in ("'", '"') and begins == start and line[end : end + 1] == inner
        is_a_sum = any(line[at - 2 : at] == "((" for _, at in opened)
        if _TAKES_CODE.search(line[:start]):
            yield "the code that the command runs", is_quoted
        else:
            is_a_word = (is_quoted or inner in ("", "(", "$(")) and not (is_escaped or is_a_sum)
            yield "a longer quotation in the command" * (not is_a_word), is_quoted
        place = max(place, end)
