"""Checks settings, whether from a file or a request, and says what would be right."""

import re
from typing import Any, TypeVar

import msgspec

from evoring.model import limits
from evoring.model.errors import InvalidInput
from evoring.model.search import CONFIGURABLE, Fork, Search

T = TypeVar("T")


class _Settings(Search, frozen=True):
    fork: Fork = msgspec.field(default_factory=Fork)


def convert(document: dict[str, Any], schema: type[T], source: str) -> T:
    try:
        return msgspec.convert(document, schema)
    except msgspec.ValidationError as error:
        from evoring.model.mistakes import explain  # only a wrong file pays for it

        is_option = re.fullmatch(r"Object contains unknown field .* - at `\$\.problem`", str(error))
        advice = ". The problem's own options go under [problem.options]" if is_option else ""
        raise InvalidInput(f"{source}: {explain(error, document, schema)}{advice}") from None


def check_k(k: int, search: Search) -> None:
    most = min(max(search.archive.size, limits.USUAL_TOP_K), limits.TOP_K)
    if not 1 <= k <= most:
        raise InvalidInput(f"k must be from 1 to {most}")


def check_settings(search: Search, settings: dict[str, Any]) -> None:
    """For those that are to replace a run's own, each by its dotted name."""
    document = {name: msgspec.to_builtins(getattr(search, name)) for name in Search.__struct_fields__}
    for name, value in settings.items():
        if name not in CONFIGURABLE:
            from evoring.model.mistakes import nearest

            raise InvalidInput(
                f"{name[:80]!r} is no setting that can change in a run; the nearest is {nearest(name, CONFIGURABLE)} "
                f"(valid: {', '.join(CONFIGURABLE)})"
            )
        section, key = name.split(".")
        document.setdefault(section, {})[key] = value
    if refusal := convert(document, _Settings, "settings").islands.refusal:
        raise InvalidInput(refusal)
