"""A command that its client has given up on never undoes a later one.

It may lie in the socket of a paused peer, or in the network, for any length of time. So a client names the *revision*
that it knows, and its command is refused under any other. Every answered command that could be undone makes a new
revision, and an epoch with it, even if it changes nothing else: that also voids a proposal which is half accepted.

The command of a client that names none is refused once that client has hung up.
"""

from dataclasses import dataclass

from evoring.model.errors import Outdated, Unsure
from evoring.peer.membership.config import Config, Phase


def revision_of(config: Config) -> int:
    """`stop` makes no epoch, so the finish counts in its place."""
    return 2 * config.commands + (config.phase == Phase.FINISHED)


@dataclass
class Command:
    revision: int | None = None
    is_abandoned: bool = False

    def refuse_if_behind(self, config: Config) -> None:
        """By any config, which spares a round."""
        if self.revision is not None and self.revision < revision_of(config):
            raise Outdated(revision_of(config))

    def check(self, agreed: Config) -> None:
        """What is decided on the strength of this must be void under a later config."""
        if self.is_abandoned:
            raise Unsure("the client has gone")
        if self.revision not in (None, revision_of(agreed)):
            raise Outdated(revision_of(agreed))
