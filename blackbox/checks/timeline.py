"""What the harness did to whom, and when. Every excuse comes from here, and none from what a peer says of itself."""

from collections.abc import Collection

from blackbox.record import NEVER, Command, Fault, FaultKind, Launch, Record

CUTS: tuple[FaultKind, ...] = ("partition", "one-way")
BAD_DISKS: tuple[FaultKind, ...] = ("full", "unreadable", "stall")


def named_ids(command: Command) -> set[int]:
    return {int(word) for word in command.words[1].split(",")}


class Timeline:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.started = min((command.end for command in record.commanded("start")), default=NEVER)

    def faults(self, start: float, end: float, *kinds: FaultKind, slot: int | None = None) -> list[Fault]:
        """A late repeat excuses only the check that names it."""
        return [
            fault
            for fault in self.record.faults
            if fault.start <= end and fault.end >= start
            if (fault.kind in kinds if kinds else fault.kind != "repeat") and (slot is None or slot in fault.slots)
        ]

    def launches(self, slot: int) -> list[Launch]:
        return [launch for launch in self.record.launches if launch.slot == slot]

    def ids(self, slots: list[int]) -> set[int]:
        return {peer for launch in self.record.launches if launch.slot in slots for peer in launch.ids}

    def is_up(self, slot: int, start: float, end: float) -> bool:
        covers = any(each.start <= start and end <= min(each.end, each.signalled) for each in self.launches(slot))
        return covers and not self.faults(start, end, "pause", "unreadable", slot=slot)

    def are_cut(self, one: int, other: int, start: float, end: float) -> bool:
        return any(
            not any(one in side and other in side for side in cut.sides) for cut in self.faults(start, end, *CUTS)
        )

    def removals(self, verb: str) -> dict[int, float]:
        """When each peer's drain or retirement was first asked for. Even a request that failed may take effect."""
        return {peer: each.start for each in reversed(self.record.commanded(verb)) for peer in named_ids(each)}

    def leavers(self) -> dict[int, float]:
        on_exit = {each.peer: each.signalled for each in self.record.launches if each.leaves_on_exit and each.signal}
        asked = self.removals("drain")
        return {peer: time for peer, time in on_exit.items() if peer is not None} | asked

    def disk_losses(self) -> list[tuple[int | None, float, float]]:
        """Each peer whose disk was lost, with the time of its crash and of its return."""
        losses = []
        retired = self.removals("retire")
        for slot in {launch.slot for launch in self.record.launches}:
            launches = self.launches(slot)
            for before, after in zip(launches, [*launches[1:], None], strict=True):
                if after and after.disk != "own":
                    losses.append((before.peer, before.end, after.start))
                elif before.peer in retired and (not after or after.start > retired[before.peer]):
                    losses.append((before.peer, before.end, before.end))
        return losses

    def disks_lost_together(self, since: float, until: float) -> list[set[int | None]]:
        """Groups of as many peers as there are copies, or more, whose disks failed within 30 s. One zone is none."""
        losses = [(peer, crash) for peer, crash, back in self.disk_losses() if back >= since and crash <= until]
        groups = [{peer for peer, crash in losses if first <= crash <= first + 30} for _, first in losses]
        return [group for group in groups if len(group) >= self.record.setup.copies and not self.are_one_zone(group)]

    def may_have_lost(self, holders: set[int], since: float, until: float) -> bool:
        return any(holders <= group for group in self.disks_lost_together(since, until))

    def are_one_zone(self, peers: Collection[int | None]) -> bool:
        """Of several."""
        setup = self.record.setup
        zones = {setup.zone(launch.slot) for launch in self.record.launches if not launch.ids.isdisjoint(peers)}
        return len(zones) == 1 < len(set(setup.zones))

    def absent(self, start: float, end: float) -> set[int]:
        """Slots of members that were not up all that time."""
        gone = self.removals("retire") | self.leavers()
        absent = set()
        for slot in {launch.slot for launch in self.record.launches if launch.start < end and not launch.may_exit}:
            last = [launch for launch in self.launches(slot) if launch.start < end][-1]
            has_gone = last.peer in gone and max(gone[last.peer], last.end) < start
            if not has_gone and not self.is_up(slot, start, end):
                absent.add(slot)
        return absent

    def is_calm(self, start: float, end: float) -> bool:
        changes = self.record.commanded("drain", "retire", "configure", "continue")
        is_changing = any(each.start <= end and each.end >= start for each in changes)
        return start > self.started and not (is_changing or self.faults(start, end) or self.absent(start, end))
