"""What the history says of rows that are missing beside those that have made room."""

from tests.host.test_history import add, read, session
from tests.known_issues.verdict import demand, known


@known("the mark of a rotation does not say at which row it ended")
def test_a_lost_segment_that_directly_follows_rotated_ones_is_not_called_rotated(tmp_path):
    async def work(log):
        for first in range(1, 20_000, 500):
            add(log, range(first, first + 500))
            await log.sizes()

    session(tmp_path, work, 300_000)
    _, before = read([tmp_path], {0: 20_000})
    assert before.notes == [f"{before.missing:,} rows were rotated away: peer 0"]
    min(tmp_path.glob("*.rows")).unlink()
    rows, after = read([tmp_path], {0: 20_000})
    assert rows and after.missing > before.missing
    demand(any("lost" in each for each in after.notes), after.notes)
