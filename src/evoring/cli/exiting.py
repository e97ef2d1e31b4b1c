"""The options of `peer` and `launch` that say when and how a peer exits."""

from dataclasses import dataclass
from typing import Annotated

from cyclopts import Parameter, validators

from evoring.host.premises import LINGER_S

Seconds = Annotated[float, Parameter(validator=validators.Number(gte=0))]


@Parameter(name="*")
@dataclass(frozen=True, kw_only=True)
class Exiting:
    """
    Parameters
    ----------
    exit_when_finished
        Exit once the run has finished, as a batch job should, instead of serving reads.
    linger_s
        How long after the finish, the first time. Give longer to a finished ring that you start for `evoring continue`.
    leave_on_exit
        On SIGTERM, hand everything over and leave the ring, if there is time and a ring to stay behind.
    grace_s
        How long a peer has after SIGTERM, before it may be killed.
    """

    exit_when_finished: bool = False
    linger_s: Seconds = LINGER_S
    leave_on_exit: bool = False
    grace_s: Seconds = 20.0

    def passed_on(self) -> tuple[str, ...]:
        """Those that a launcher does not act on by itself alone."""
        flags = ("--leave-on-exit",) if self.leave_on_exit else ()
        return "--linger-s", str(self.linger_s), "--grace-s", str(self.grace_s), *flags


USUAL_EXIT = Exiting()
