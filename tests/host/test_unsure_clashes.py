"""The repeat of a result that shared a file may itself have read data that has changed."""

import asyncio
from types import SimpleNamespace

import pytest

from evoring.evaluate.checks.check import Check
from evoring.evaluate.checks.reproduction import Repeat
from evoring.evaluate.checks.samples import Samples
from evoring.evaluate.checks.state import Passes
from evoring.evaluate.watch.fingerprints import fingerprint
from tests.host.support import a_run

CHECKED, CHANGED = fingerprint("data", 1), fingerprint("data", 2)


@pytest.mark.parametrize("inputs", [(CHANGED,), (CHECKED, CHANGED)], ids=["before the repeat", "under the repeat"])
@pytest.mark.parametrize(("again", "is_done_again"), [(1.0, True), (2.0, False)])
def test_a_score_that_did_not_repeat_is_not_kept_and_the_machine_is_not_blamed(inputs, again, is_done_again):
    async def repeat(sample, scale):
        return Repeat(SimpleNamespace(fitness=again), inputs, agrees=again == sample[0].fitness)

    async def main():
        network = SimpleNamespace(address="here", host="here", send=None, attach=lambda *_: None)
        check = Check(a_run(), network, [], lambda *_, **__: None, (Passes(), Samples()), lambda _: None, False)
        check.state.accept((CHECKED,))
        check.state.is_doubted = False
        assert check.trusts((CHECKED,)) and not check.trusts(inputs)
        worker, sample = SimpleNamespace(repeat=repeat), (SimpleNamespace(fitness=2.0),)
        assert await check.has_clashed(worker, sample, ["scratch"], 0.1) == is_done_again
        assert not check.suspects_a_clash

    asyncio.run(main())
