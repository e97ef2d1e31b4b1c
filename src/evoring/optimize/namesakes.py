"""Options of a choice must differ as JSON, or the first that fits a structure would hide the others."""

import itertools
import re

from evoring.model.candidate import canonical
from evoring.optimize import constants
from evoring.optimize.parts import Fixed, Part

_OPTION = re.compile(r"\.options\[\d+\]")


class Option:
    def __init__(self, place: str, parts: list[tuple[str, Part]]) -> None:
        """`parts` are all that it is made of, with their paths."""
        inside = [(path.removeprefix(place), each) for path, each in parts]
        self.fixed = [(_OPTION.sub("", path), each) for path, each in inside if isinstance(each, Fixed)]
        self._paths = {path for path, _ in inside}
        self._has_choices = any(map(_OPTION.search, self._paths))

    def is_told_from(self, other: "Option") -> bool:
        """Whether that is certain. A choice inside may have any shape."""
        if self._has_choices or other._has_choices:
            return False
        labels = {path: each.json for path, each in other.fixed}
        return self._paths != other._paths or any(labels.get(path) != each.json for path, each in self.fixed)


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
