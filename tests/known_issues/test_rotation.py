"""See journal/bugs/rotated-history-is-blamed-on-a-crash.md."""

from tests.host.test_history import add, read, session
from tests.known_issues.verdict import demand, known


@known("the mark of a rotation does not say which segments went")
def test_a_lost_segment_of_a_peer_that_has_rotated_is_not_called_rotated(tmp_path):
    async def work(log):
        for first in range(1, 20_000, 500):
            add(log, range(first, first + 500))
            await log.sizes()

    session(tmp_path, work, 300_000)
    _, *between, _ = sorted(tmp_path.glob("*.rows"))
    between[-1].unlink()
    notes = read([tmp_path], {0: 20_000})[1].notes
    demand(any("lost" in each for each in notes), notes)
