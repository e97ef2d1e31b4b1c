"""What a function has done to its own variables while the caller scored a sample with it (see `shipping.comparing`).

It may count its calls, fit a model or load its data. Evaluators do the same to their copies, so that is no other
function, and a later call in this process resumes the search. Any other search sees the values as they are.
"""

from typing import NamedTuple

from msgspec.structs import replace

from evoring.optimize.resuming.prints import Hashes, Prints


class State(NamedTuple):
    labels: Hashes
    prints: Prints


class OwnChanges(NamedTuple):
    before: State
    after: State

    def labels_without(self, now: Hashes) -> Hashes:
        return _undone(now, self.before.labels, self.after.labels)

    def prints_without(self, now: Prints) -> Prints:
        states = now, self.before.prints, self.after.prints
        return replace(
            now,
            sure=_undone(*(each.sure for each in states)),
            doubtful=_undone(*(each.doubtful for each in states)),
            loaded=_undone(*(each.loaded for each in states)),
            unread=list(_undone(*(dict.fromkeys(each.unread, "") for each in states))),
        )

    def are_all(self, now: Prints) -> bool:
        """Whether nothing else is sure to have changed."""
        return not self.prints_without(now).since(self.before.prints).changed


by_folder: dict[str, OwnChanges] = {}  # by absolute path


def _undone(now: Hashes, before: Hashes, after: Hashes) -> Hashes:
    found = {name: (before if now.get(name) == after.get(name) else now).get(name) for name in before | now}
    return {name: each for name, each in found.items() if each is not None}
