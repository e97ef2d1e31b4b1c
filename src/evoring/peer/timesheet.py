"""What the evaluators of one process spend their time on. It costs a sum and two maxima for each batch of outputs."""

import typing
from collections import defaultdict
from collections.abc import Iterable
from typing import Literal, NamedTuple

from evoring.model.views import Waste
from evoring.peer.orders import WITHDRAWN, Bred, Evaluated, Output

Use = Literal["kept", "running", Waste]  # an evaluation is `running` until it has an outcome
USES: tuple[Use, ...] = typing.get_args(Use)


class Reading(NamedTuple):
    """The first five are since the reading before, or since the launch."""

    available_s: float = 0.0  # of all evaluators together
    spent_s: dict[Use, float] = {}  # noqa: RUF012
    evaluations: int = 0
    longest_s: float = 0.0  # of the jobs that have ended
    longest_kept_s: float = 0.0  # and of those with a result
    running_s: tuple[float, ...] = ()  # how long each job that is under way has lasted
    silent_s: tuple[float, ...] = ()  # and how long it has made no report


class Timesheet:
    def __init__(self, slots: int, launched: float) -> None:
        self.spent_s: dict[Use, float] = defaultdict(float)
        self._slots, self._read_at = slots, launched
        self._evaluations, self._longest_s, self._longest_kept_s = 0, 0.0, 0.0

    def note(self, output: Output) -> None:
        longest_s = max(output.seconds) if isinstance(output, Evaluated) else output.seconds
        self._longest_s = max(self._longest_s, longest_s)
        if isinstance(output, Evaluated):
            self._longest_kept_s = max(self._longest_kept_s, longest_s)
            self.spent_s["kept"] += sum(output.seconds)
            self._evaluations += len(output.seconds)
        elif isinstance(output, Bred):
            self.spent_s["breeding"] += output.seconds
        elif output.error == WITHDRAWN:
            self.spent_s["lost"] += output.seconds
        else:
            use: Use = "pruned" if output.pruned is not None else "infeasible" if output.infeasible else "failed"
            self.spent_s[use] += output.seconds
            self._evaluations += output.began

    def read(self, time: float, running_s: Iterable[float], silent_s: Iterable[float] = ()) -> Reading:
        since = self._slots * (time - self._read_at), self.spent_s, self._evaluations
        reading = Reading(*since, self._longest_s, self._longest_kept_s, tuple(running_s), tuple(silent_s))
        self._read_at, self.spent_s = time, defaultdict(float)
        self._evaluations, self._longest_s, self._longest_kept_s = 0, 0.0, 0.0
        return reading
