"""Which of the peers that a launcher has stopped did not confirm that their results are saved."""

import signal
from collections.abc import Sequence

from evoring.host.witness import Witness
from evoring.launch.slot import Slot
from evoring.model.errors import Unsure

# It has saved, was refused, could not leave or has left; or the signal came before it had anything to save.
_NOTHING_UNSAVED = (0, 2, 3, 4, -signal.SIGTERM, -signal.SIGINT)


def unsaved(stopped: Sequence[Slot], killed: Sequence[Slot]) -> Unsure | None:
    doubts = {
        slot: doubt
        for slot in stopped
        if not slot.output.saw_finish() and (doubt := "it had to be killed" if slot in killed else _doubt(slot))
    }
    if not doubts:
        return None
    reasons = "".join(f"\n  peer {slot.peer}, in {slot.data}: {doubt}" for slot, doubt in doubts.items())
    return Unsure(
        f"the latest results of these peers may be lost, since they did not confirm a save:{reasons}\n"
        "Keep those folders, which have the earlier results. If a disk is full or stuck, mend that. Then start "
        "again as before, and each peer says what it has lost"
    )


def _doubt(slot: Slot) -> str | None:
    """A full disk takes no last words. A process that was adopted gives no status, but leaves its note."""
    if slot.child is None:
        note = Witness(slot.data).read()
        return None if note is None or note.is_saved else "no disk had taken its last commit"
    if (status := slot.child.poll()) in _NOTHING_UNSAVED:
        return None
    return slot.output.last_words().rpartition("\n")[2] or f"it ended with status {status}, and its log says nothing"
