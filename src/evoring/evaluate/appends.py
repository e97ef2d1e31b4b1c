"""Finds the logs in the text of a shell command. The kernel does not say whether a program appends to a file."""

import os
import re

_WORD = r"""\s*["']?([^\s<>;|&()'"]+)"""
_APPENDS = re.compile(rf"(?:>>|\btee\s+(?:-a|--append)\b){_WORD}")
_OVERWRITES = re.compile(rf"(?<!>)>(?!>){_WORD}")
_ASSIGNMENT = re.compile(rf"(\w+)={_WORD}")
_VARIABLE = re.compile(r"\$\{?(\w+)\}?")


def logs_in(text: str) -> set[str]:
    """Their names without their folders, since the command may change its own. A file that it begins anew is no log."""
    if not (appended := _APPENDS.findall(text)):
        return set()
    values = dict(_ASSIGNMENT.findall(text))

    def names(words: list[str]) -> set[str]:
        return {os.path.basename(_VARIABLE.sub(lambda found: values.get(found[1], ""), word)) for word in words}

    return names(appended) - names(_OVERWRITES.findall(text)) - {""}
