"""Where the ring cannot know, it says so, and the bolder answer would be false."""

import asyncio

from evoring.proving.history import Evaluation
from tests.peer.fixtures.losing_side import SIZE, reunite
from tests.peer.fixtures.recover import insist


def test_ranks_at_which_a_losing_side_dropped_results_are_exact_only_once_the_search_has_passed_them():
    async def then(stage, machines):
        top = await insist(machines[0], "top", SIZE)
        listed = {each.id for each in top.candidates}
        results = [each for each in stage.history.all(Evaluation) if each.end < stage.now() - 5]
        dropped = [each for each in results if each.id not in listed and each.fitness > top.candidates[-1].fitness]
        assert dropped and {each.peer for each in dropped} <= {0, 1}
        assert 5 <= top.exact_to < SIZE
        assert max(each.fitness for each in dropped) < top.candidates[top.exact_to - 1].fitness

        better = ({"submitted": number, "bonus": 100} for number in range(SIZE))
        await asyncio.gather(*(insist(machines[n % 5], "submit", each) for n, each in enumerate(better)))
        await asyncio.sleep(5)
        passed.append((await insist(machines[0], "top", SIZE)).exact_to)

    passed = []
    reunite(("configure", {"archive.size": 5}), then)
    assert passed == [SIZE]
