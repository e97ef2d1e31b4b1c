"""A structure is blamed for its machine's fault, or goes unblamed for its own."""

from tests.host.support import on_uvloop
from tests.host.test_evaluator import a_pool, evaluate
from tests.known_issues.verdict import demand, known


@known("another volume is waited for only briefly, and only if it shows that it is full")
@on_uvloop
async def test_another_volume_that_is_full_fails_no_structure(tmp_path):
    with a_pool(tmp_path) as pool:
        tries = await evaluate(pool, *["open('/dev/full', 'wb', 0).write(b'x')"] * 3)
    demand(not any(each.began for each in tries), tries[-1].error)
