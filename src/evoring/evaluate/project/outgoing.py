"""Chooses which files may leave this machine: in a snapshot, in a `Command`'s template, and through `up`.

See journal/what-leaves-a-machine.md.
"""

import enum
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec

from evoring.evaluate.project.contents import some_of
from evoring.evaluate.project.credentials import Credentials, is_evorings, packs_a_login
from evoring.evaluate.project.plan import ADDED
from evoring.evaluate.project.privacy import NAMING, Privacy, plain_name
from evoring.evaluate.project.selection import MOST_BYTES, Withheld
from evoring.model.search import ProblemSettings


class Why(enum.Enum):
    IGNORED = "in `ignore`"
    LOGIN = "named like a login"
    PRIVATE = "private"
    KEY = "a key"
    OURS = "a file of evoring's own"


class Reason(NamedTuple):
    why: Why
    name: str  # of the file, or of the private folder above it


def staying(
    settings: ProblemSettings,
    files: Mapping[str, Path],
    code: Collection[str],
    credentials: Credentials | None,
    copies: Mapping[str, Path] | None = None,
) -> dict[str, Reason]:
    """Those of the files that stay here. Raises InvalidInput if another holds a key among other things.

    They are named by their paths in the project, or else begin with ADDED. The modes of the `code` tell what is
    private. With `credentials` the contents count too, and are read from the `copies` if there are any.
    """
    chosen, withheld = Withheld(settings, with_logins=False), Withheld(settings)
    privacy, found = Privacy(settings, code, files), {}

    def covers(rules: Withheld, name: str) -> bool:
        is_added = name.startswith(ADDED)
        return bool(
            rules.pattern_for_added(name, str(files[name])) if is_added else rules.pattern_for(str(files[name]))
        )

    for name, path in files.items():
        if covers(withheld, name):
            found[name] = Reason(Why.IGNORED if covers(chosen, name) else Why.LOGIN, name)
            continue
        private, copy = privacy.reason_for(name), (copies or {}).get(name, path)
        if credentials and copy.is_file() and copy.stat().st_size <= MOST_BYTES:
            if credentials.keep_out(name, copy, bool(private)):
                found[name] = Reason(Why.OURS if is_evorings(name, copy) else Why.KEY, name)
                continue
            if not (private or privacy.is_named(name)) and packs_a_login(copy, credentials):
                private = name
        if private:
            found[name] = Reason(Why.PRIVATE, private)
    return found


def in_words(reasons: Iterable[Reason]) -> str:
    return some_of(sorted({f"{plain_name(each.name)} ({each.why.value})" for each in reasons}))


def how_to_send(reasons: Collection[Reason]) -> str:
    """Sentences, each with a space before it. No key is ever sent."""
    named = {why: sorted({plain_name(each.name) for each in reasons if each.why is why}) for why in Why}
    patterns = msgspec.json.encode([NAMING + name for name in named[Why.PRIVATE][:20]]).decode()
    ways = {
        Why.PRIVATE: f"add `ignore = {patterns}` under [problem]",
        Why.LOGIN: "rename it",
        Why.IGNORED: "take it out of `ignore` before the run begins",
    }
    return "".join(f" To send {some_of(named[why])}, {way}." for why, way in ways.items() if named[why])
