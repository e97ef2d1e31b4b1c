"""Configs as differences, which is how they are proposed and how they reach a peer that is a few epochs behind.

A config grows with the ring, and every peer receives each proposal several times. A difference grows only with what has
changed, and a wave of leavers or of new voters takes a bit for each. It names the version that it applies to and the
version that it gives, so it cannot be applied to another config, and a wrong result cannot pass unnoticed.
"""

from collections.abc import Iterable
from typing import Any

import msgspec
from msgspec.structs import replace

from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Leaving, Member, Version

KEPT = 8  # a peer that is further behind is sent the whole config

_FIELD_TYPES = {field.name: field.type for field in msgspec.structs.fields(Config) if field.name != "members"}


class Difference(msgspec.Struct, array_like=True, frozen=True):
    base: Version
    version: Version
    removed: bytes
    toggled_votes: bytes  # those who vote in one of the two configs only
    leaving: dict[Leaving, bytes]  # the members that have come into each state
    members: tuple[Member, ...]  # those that are new, or have changed in another way
    fields: dict[str, bytes]  # the config's other fields that have changed, encoded

    @classmethod
    def between(cls, before: Config, after: Config) -> "Difference":
        leaving: dict[Leaving, list[int]] = {}
        members = []
        for member in after.members:
            old = before.by_id.get(member.id)
            if old is None or replace(old, voter=member.voter, leaving=member.leaving) != member:
                members.append(member)
            elif old.leaving != member.leaving:
                leaving.setdefault(member.leaving, []).append(member.id)
        old_fields = _encoded_fields(before)
        return cls(
            before.version,
            after.version,
            peerset.pack(before.everyone - after.everyone),
            peerset.pack(before.voters ^ after.voters),
            {state: peerset.pack(peerset.of(ids)) for state, ids in leaving.items()},
            tuple(members),
            {name: value for name, value in _encoded_fields(after).items() if value != old_fields[name]},
        )

    def new_value(self, field: str) -> Any:
        """Of a field of the config. None if it has not changed."""
        return msgspec.msgpack.decode(self.fields[field], type=_FIELD_TYPES[field]) if field in self.fields else None

    def applied_to(self, before: Config) -> Config:
        assert before.version == self.base
        members = dict(before.by_id)
        for id in peerset.unpack(self.toggled_votes) & before.everyone:
            members[id] = replace(members[id], voter=not members[id].voter)
        for state, ids in self.leaving.items():
            for id in peerset.unpack(ids):
                members[id] = replace(members[id], leaving=state)
        for id in peerset.unpack(self.removed):
            del members[id]
        members.update((member.id, member) for member in self.members)
        fields = {name: self.new_value(name) for name in self.fields}
        clockwise = sorted(members.values(), key=lambda member: (member.first_key, member.id))
        after = replace(before, members=tuple(clockwise), **fields)
        assert after.version == self.version
        return after


class Update(msgspec.Struct, array_like=True, frozen=True):
    """A later config, for a peer whose version is known: either the differences that lead to it, or all of it."""

    differences: tuple[Difference, ...] = ()
    whole: Config | None = None

    @property
    def version(self) -> Version:
        return (self.whole or self.differences[-1]).version


class RecentDifferences:
    """The latest that this peer has applied, which it passes on to peers that are behind."""

    def __init__(self) -> None:
        self._by_base: dict[Version, Difference] = {}

    def update(self, known: Version, config: Config) -> Update | None:
        """What brings a peer from a version to `config`. None if it is not behind."""
        if known >= config.version:
            return None
        steps = []
        while known < config.version and (step := self._by_base.get(known)):
            steps.append(step)
            known = step.version
        return Update(tuple(steps)) if known == config.version else Update(whole=config)

    def apply(self, differences: Iterable[Difference], config: Config) -> Config:
        """Skips those that do not fit, since this peer may have moved on while they were on their way."""
        for difference in differences:
            if difference.base == config.version:
                config = difference.applied_to(config)
                self._by_base[difference.base] = difference
                if len(self._by_base) > KEPT:
                    del self._by_base[next(iter(self._by_base))]
        return config


def _encoded_fields(config: Config) -> dict[str, bytes]:
    """They are compared as bytes, because 1 equals 1.0 and yet gives another digest."""
    return {name: msgspec.msgpack.encode(getattr(config, name), order="deterministic") for name in _FIELD_TYPES}
