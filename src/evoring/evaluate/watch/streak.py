"""Calls that touch nothing new, while only open logs grow in the project, are watched as one long call.

They share one record and keep the folder's lock, so each pays only for a look at inotify. A call that ends the streak
is judged in full, as if it had begun a moment earlier. See journal/streaks.md.
"""

import resource
import time

from evoring.evaluate.project.contents import State, file_clock_ns, state_of
from evoring.evaluate.watch import audit
from evoring.evaluate.watch.activity import Activity
from evoring.evaluate.watch.calls import Call
from evoring.evaluate.watch.turns import Turns
from evoring.model.search import SLOW_REFERENCE_S

FRESH_NS = 20_000_000  # so long the lock is kept with no look for others that wait, and the record keeps its time
_SLOW_NS = int(SLOW_REFERENCE_S * 1e9)


def ended_programs() -> int:
    """It grows with each."""
    return resource.getrusage(resource.RUSAGE_CHILDREN)[6]  # their page faults


class Streak:
    def __init__(self, activity: Activity, turns: Turns) -> None:
        self.call: Call | None = None  # the shared record. Whoever learns of a touch clears it
        self.is_fresh = False  # the next call may begin with no `renew`
        self.programs = 0  # `ended_programs` as the call began
        self._held: dict[str, State] = {}
        self._activity, self._turns = activity, turns

    def begin(self, call: Call, held: dict[str, State] | None) -> None:
        """`held` are the states that the files must keep which the problem holds open. None: there is no streak."""
        self.call, self._held, self.programs = None if held is None else call, held or {}, ended_programs()

    def goes_on(self) -> bool:
        """At the end of a call. The look comes before the flag, which is set before any event is taken."""
        activity, call = self._activity, self.call
        if call is None or ended_programs() != self.programs:
            return False
        if (activity.poll(0) or activity.has_news) and not activity.forget_appends(call.held):
            return False
        if self._held and list(map(state_of, self._held)) != list(self._held.values()):
            return False  # a write through a mapping makes no event
        age_ns = time.time_ns() - call.began_ns
        self.is_fresh = 0 <= age_ns < FRESH_NS
        return age_ns < _SLOW_NS

    def renew(self, call: Call) -> bool:
        """Before a call. False if it must begin in full."""
        activity = self._activity
        if not self._turns.try_together():
            return False
        if (activity.poll(0) or activity.has_news) and not activity.forget_appends(call.held):
            return False
        call.began_ns = call.idle_since_ns = activity.began_ns = activity.ended_ns = time.time_ns()
        audit.call_began_ns, self.programs = file_clock_ns(), ended_programs()
        return True

    def pause(self) -> None:
        """Between calls."""
        self.is_fresh = False
        self._turns.leave()
