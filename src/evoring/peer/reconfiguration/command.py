"""A command that its client has given up on never undoes a later one.

It may lie in the socket of a paused peer, or in the network, for any length of time. So a client names the *revision*
that it knows, and its command is refused under any other. Every answered command that could be undone makes a new
revision, and an epoch with it, even if it changes nothing else: that also voids a proposal which is half accepted.

The command of a client that names none is refused once that client has hung up.

A command that is repeated, since its answer was lost, takes effect once. Its client gives it a random id, and the
config keeps the ids of the latest commands. That of a `stop` is in the run state until the run is continued.
"""

from dataclasses import dataclass

from msgspec.structs import replace

from evoring.model.errors import Outdated, Unsure
from evoring.model.limits import NO_REVISION
from evoring.peer.membership.config import COMMANDS_KEPT, Config, Phase


def revision_of(config: Config) -> int:
    """`stop` makes no epoch, so the finish counts in its place."""
    return 2 * config.commands + (config.phase == Phase.FINISHED)


@dataclass
class Command:
    revision: int | None = None
    id: int | None = None
    is_abandoned: bool = False

    @property
    def ids(self) -> tuple[int, ...]:
        return () if self.id is None else (self.id,)

    def is_in(self, config: Config) -> bool:
        return self.id in config.command_ids

    def noted_in(self, config: Config) -> Config:
        ids = (*config.command_ids, *self.ids)[-COMMANDS_KEPT:]
        return replace(config, commands=config.commands + 1, command_ids=ids)

    def refuse_if_behind(self, config: Config) -> None:
        """By any config, which spares a round."""
        if not (self.revision is None or revision_of(config) <= self.revision < NO_REVISION or self.is_in(config)):
            raise Outdated(revision_of(config))

    def check(self, agreed: Config) -> None:
        """What is decided on the strength of this must be void under a later config."""
        if self.is_abandoned:
            raise Unsure("the client has gone")
        if self.revision not in (None, revision_of(agreed)):
            raise Outdated(revision_of(agreed))
