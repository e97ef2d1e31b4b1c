"""The options of `peer` and `launch` that say when and how a peer exits."""

from dataclasses import dataclass, replace
from typing import Annotated

from cyclopts import Parameter, validators

from evoring.host.setup import LEAVING_SHARE, LINGER_S, PeerOptions

STILL_A_MEMBER = (
    "A member that is down counts against the majority and holds up the finish: start it again on its folder, or "
    "`evoring retire` it"
)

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
        Unless it is below the default, members that are down at the finish get a minute to start again.
    leave_on_exit
        On SIGTERM, hand everything over and leave the ring, if there is time and a ring to stay behind.
        Otherwise save, stay a member, and exit with status 3.
    grace_s
        How long a peer has after SIGTERM, before it may be killed. Running evaluations may use most of it.
    """

    # It gives a batch job's machines back, which needed no measuring. It is off so that a finished ring can be read and
    # continued. Turn it on under a scheduler. See journal/launcher.md.
    exit_when_finished: bool = False
    linger_s: Seconds = LINGER_S
    # A machine that goes for good then costs no copy and no vote: 252 of 252 left with notice, the slowest in 4.6 s. It
    # is off since a restart or a requeue would move each peer's data away and back. Turn it on for spot machines.
    # See journal/start-and-notice.md and journal/long-run.md.
    leave_on_exit: bool = False
    grace_s: Seconds = 20.0

    def applied_to(self, options: PeerOptions) -> PeerOptions:
        within_s = LEAVING_SHARE * self.grace_s
        options = replace(options, exit_when_finished=self.exit_when_finished, linger_s=self.linger_s)
        return replace(options, leave_within_s=within_s * self.leave_on_exit, finish_within_s=within_s)

    def passed_on(self) -> tuple[str, ...]:
        """Those that a launcher does not act on by itself alone."""
        flags = ("--leave-on-exit",) if self.leave_on_exit else ()
        return "--linger-s", str(self.linger_s), "--grace-s", str(self.grace_s), *flags


USUAL_EXIT = Exiting()
