"""Printing. Text from users' structures, metrics and errors reaches the terminal as text, never as commands."""

import sys
from contextlib import suppress

import msgspec


def plain(text: str) -> str:
    """Spell out the characters that a terminal would obey or hide. Line ends stay."""
    return "".join(
        each if each.isprintable() or each == "\n" else each.encode("unicode_escape").decode() for each in text
    )


def say(text: str) -> None:
    print(plain(text), flush=True)


def warn(text: str) -> None:
    with suppress(OSError):  # a launcher must outlast a full disk under its own log
        print(f"evoring: {plain(text)}", file=sys.stderr, flush=True)


def as_json(value: object) -> str:
    """One line of JSON in pure ASCII, which is as safe in a terminal as in a pipe."""
    import json

    return json.dumps(msgspec.to_builtins(value)).replace("\x7f", "\\u007f")


def print_json(value: object) -> None:
    print(as_json(value), flush=True)
