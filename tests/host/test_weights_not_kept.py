"""A result that `start_from` took over without its weights is never served as if they were empty."""

import urllib.error
import urllib.request

import pytest

from evoring.client import Client
from evoring.model.candidate import WEIGHTS_NOT_KEPT
from tests.host.fixtures.process import OnePeer
from tests.host.support import wait_for

MARKING = f"""
from evoring import Result
class Count(Count):
    def evaluate(self, structure, parents):
        return Result(structure, metrics={{"{WEIGHTS_NOT_KEPT}": 1.0}} if structure == -1 else {{}})
"""


def test_http_answers_404_for_weights_that_were_not_kept_and_200_for_empty_ones(tmp_path, held):
    one = OnePeer(tmp_path, held)
    with (tmp_path / "problems.py").open("a") as module:
        module.write(MARKING)
    one.launch()
    one.start()
    wait_for(lambda: one.ask("best"))
    with Client(one.run, one.http, patience_s=60) as client:
        marked, empty = (client.submit(structure).id for structure in (-1, -2))

    def weights(id):
        headers = {"Authorization": f"Bearer {one.run.api_token}"}
        request = urllib.request.Request(f"http://{one.http}/v1/candidates/{id}/weights", headers=headers)
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60)

    with weights(empty) as answer:
        assert answer.read() == b""
    with pytest.raises(urllib.error.HTTPError) as refused:
        weights(marked)
    with refused.value as answer:
        assert answer.code == 404 and b"only its score is left" in answer.read()
