"""Limits the bytes of archive entries that a peer has on their way.

An entry that is slow to be acknowledged goes to ever more fallback replicas. If the cause is a full link, that makes it
fuller, until nothing is acknowledged in time any more. So the window grows while entries are quick, and halves when one
is not.

Entries that wait for a slow sync load no link, and share that sync. So more small ones may be on their way then.
"""

FIRST_BYTES = 200_000
LEAST_BYTES = 50_000
MOST_ENTRIES = 32
USUAL_DISK_S = 0.5
WIDENED_ENTRIES = 1024
WIDENED_BYTES = 8_000_000
WIDENED_GROWTH = 8  # for each entry that is quick, since a round then takes seconds
QUICK_S = 1.5
QUICK_BYTES_PER_S = 5e6


class Window:
    def __init__(self) -> None:
        self._limit_bytes: float = FIRST_BYTES
        self._limit_entries: float = MOST_ENTRIES
        self._sizes: dict[bytes, int] = {}  # by id
        self._used_bytes = 0

    def __contains__(self, id: bytes) -> bool:
        return id in self._sizes

    def has_room(self, size_bytes: int, own_disk_s: float) -> bool:
        """After a cut no holder has answered yet, so this peer's own disk stands for theirs."""
        entries = WIDENED_ENTRIES if own_disk_s > USUAL_DISK_S else self._limit_entries
        fits = len(self._sizes) < entries and self._used_bytes + size_bytes <= self._limit_bytes
        return fits or not self._sizes

    def enter(self, id: bytes, size_bytes: int) -> None:
        self._used_bytes += size_bytes - self._sizes.get(id, 0)
        self._sizes[id] = size_bytes

    def leave(self, id: bytes, took_s: float, disk_s: float) -> None:
        """`took_s` leaves out the wait for the holders' disks, which is `disk_s`."""
        size_bytes = self._sizes.pop(id)
        self._used_bytes -= size_bytes
        if took_s < QUICK_S + size_bytes / QUICK_BYTES_PER_S:
            is_widened = disk_s > USUAL_DISK_S
            widened = min(WIDENED_ENTRIES, WIDENED_BYTES / max(size_bytes, 1)) if is_widened else 0
            self._limit_entries = max(MOST_ENTRIES, widened)
            grown_bytes = self._limit_bytes + size_bytes * (WIDENED_GROWTH if is_widened else 1)
            self._limit_bytes = max(self._limit_bytes, min(grown_bytes, self._limit_entries * size_bytes))
        else:
            self._limit_entries = MOST_ENTRIES
            self._limit_bytes = max(self._limit_bytes / 2, LEAST_BYTES)
