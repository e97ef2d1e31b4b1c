"""The bundles in one simulated folder, and the ways in which they come to harm."""

from dataclasses import dataclass, replace
from random import Random


@dataclass
class File:
    size: int
    is_synced: bool = False  # and renamed into its place
    synced_at: float = 0.0
    is_damaged: bool = False


class Files(dict[bytes, File]):
    def is_whole(self, name: bytes) -> bool:
        return name in self and self[name].is_synced and not self[name].is_damaged

    def backup(self) -> "Files":
        return Files((name, replace(file)) for name, file in self.items() if file.is_synced)

    def lose_power(self, rng: Random) -> None:
        for name, file in list(self.items()):
            if not file.is_synced:
                file.size = rng.choice((0, file.size // 2, file.size))
                if not file.size:
                    del self[name]

    def damage(self, rng: Random) -> list[bytes]:
        """Gives the names of those that have vanished, or will fail their check."""
        share = rng.choice((0.1, 0.5, 1.0)) if self else 0.0
        names = [name for name, file in self.items() if file.is_synced and rng.random() < share]
        for name in names:
            self[name].is_damaged = True
            if rng.random() < 0.5:
                del self[name]
        return names
