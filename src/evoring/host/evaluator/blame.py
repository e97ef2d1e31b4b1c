"""An evaluation that a full or failing disk has ended is no outcome of its structure, and is made again."""

import errno

from msgspec.structs import replace

from evoring.host.evaluator.protocol import Raised

DISK_FAULTS = (errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.ESTALE, errno.EROFS)
PAUSE_S = 0.25  # or a disk that fails at once would keep the peer busy with nothing
REMEMBERED = 10_000
_CAUSES = 10


class Blame:
    def __init__(self) -> None:
        self.successes = 0
        self._failed_after: dict[bytes, int] = {}  # by id: so many successes

    def judge(self, id: bytes, error: BaseException, raised: Raised) -> Raised:
        """A structure that meets the fault again, after another has got through, is its cause."""
        if raised.infeasible or not is_a_disk_fault(error):
            return raised
        if self._failed_after.setdefault(id, self.successes) < self.successes:
            return raised
        if len(self._failed_after) > REMEMBERED:
            del self._failed_after[next(iter(self._failed_after))]
        return replace(raised, blames_machine=True)


def is_a_disk_fault(error: BaseException | None) -> bool:
    """Libraries wrap it in errors of their own."""
    for _ in range(_CAUSES):
        if error is None:
            break
        if isinstance(error, OSError) and error.errno in DISK_FAULTS:
            return True
        error = error.__cause__ or error.__context__
    return False
