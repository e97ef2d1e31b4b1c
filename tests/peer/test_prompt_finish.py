"""A short search should not spend its time waiting for the token's next pulse."""

import pytest

from evoring.model.search import StopRules
from tests.peer.watched import calm, events, watch


@pytest.mark.parametrize("evaluations", [10, 11, 12, 13])
def test_the_holder_of_the_token_declares_as_soon_as_it_is_the_last_to_be_done(evaluations):
    run = watch(calm(peers=1, stop=StopRules(evaluations=evaluations), duration_s=30))
    assert events(run, "finished")[0].time - events(run, "done")[0].time < 0.2
