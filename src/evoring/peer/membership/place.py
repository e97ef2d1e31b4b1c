"""Where a peer runs and how much it can do. Peers that share a zone, a rack or a host can fail together."""

import msgspec


class Place(msgspec.Struct, array_like=True, frozen=True, order=True, gc=False):
    zone: str = ""  # peers without a label share the zone that has no name
    rack: str = ""
    host: str = ""  # empty for a member that has not run since its ring was migrated
    capacity: int = 1  # its evaluators

    @classmethod
    def labelled(cls, label: str, host: str, capacity: int) -> "Place":
        """The label is ZONE or ZONE/RACK."""
        zone, _, rack = label.partition("/")
        return cls(zone, rack, host, max(1, capacity))


NOWHERE = Place()
