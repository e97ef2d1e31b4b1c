"""Options of a choice must differ as JSON, or the first that fits a structure would hide the others."""

import itertools
import re

from evoring.model.candidate import canonical
from evoring.optimize.spaces import constants
from evoring.optimize.spaces.parts import Fixed, Part

OPTION = re.compile(r"\.options\[\d+\]")


class Option:
    def __init__(self, place: str, parts: list[tuple[str, Part]]) -> None:
        """`parts` are all that it is made of, with their paths."""
        inside = [(path.removeprefix(place), each) for path, each in parts]
        self.fixed = [(OPTION.sub("", path), each) for path, each in inside if isinstance(each, Fixed)]
        self._labels = {path: each.json if isinstance(each, Fixed) else None for path, each in inside}
        self._choices = {path[: found.start()] for path in self._labels if (found := OPTION.search(path))}

    def is_told_from(self, other: "Option") -> bool:
        """Whether that is certain. A choice inside may have any shape, so only the rest can tell."""
        choices = self._choices | other._choices
        ours, theirs = self._outside(choices), other._outside(choices)
        return ours.keys() != theirs.keys() or any(label and theirs[path] != label for path, label in ours.items())

    def _outside(self, choices: set[str]) -> dict[str, bytes | None]:
        """The labels of its parts, or None for one that is no constant. Of a choice, only its place is left."""
        within = tuple(choice + mark for choice in choices for mark in ".[")
        return {
            path: None if path in choices else label
            for path, label in self._labels.items()
            if not path.startswith(within)
        }


def tell_apart(option: Option, earlier: list[Option]) -> list[Fixed]:
    """Numbers each constant that has the label of another object, in the same place of a like option."""
    rivals = [each for other in earlier if option.fixed and not option.is_told_from(other) for each in other.fixed]
    objects = {(path, each.json): each.object for path, each in rivals}
    renamed: dict[str, str] = {}  # by path, which the places of a list share
    clashes = [
        (path, each)
        for path, each in option.fixed
        if not _is_same(objects.get((path, each.json), each.object), each.object)
    ]
    taken = {(path, each.json) for other in (*earlier, option) if clashes for path, each in other.fixed}
    for path, fixed in clashes:
        if fixed.path not in renamed:
            labels = (f"{constants.name_of(fixed.object)} #{number}" for number in itertools.count(1))
            renamed[fixed.path] = next(label for label in labels if (path, canonical(label)) not in taken)
        fixed.relabel(renamed[fixed.path])
        taken.add((path, fixed.json))
    return [fixed for _, fixed in clashes]


def _is_same(one: object, other: object) -> bool:
    is_json = isinstance(one, str) or not isinstance(constants.labelled(one).label, str)
    return one is other or (is_json and repr(one) == repr(other))
