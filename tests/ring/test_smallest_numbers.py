"""The smallest number that a setting or a stop rule takes harms no peer."""

from contextlib import suppress

import pytest

from evoring import Client
from evoring.model.errors import Conflict, InvalidInput
from evoring.model.search import CONFIGURABLE, StopRules
from tests.ring.harness import write_search

SMALL = (2, 1, 1e-3, 1e-20, 5e-324, 0, -1, -1e308)


def test_a_peer_works_under_the_least_of_every_setting_and_rule(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 1)
    ring.boot(0)
    with Client(ring.run, ring.at[-1], patience_s=60) as client:
        client.start()
        ring.await_voting(0)
        client.submit({"x": 1})
        with pytest.raises(InvalidInput, match=r"0\.001"):
            client.configure({"archive.disk_mb": 1e-20})
        for number in SMALL:
            for name in CONFIGURABLE:
                with suppress(InvalidInput):
                    client.configure({name: number})
            for name in StopRules.__struct_fields__:
                with suppress(InvalidInput, Conflict):
                    client.change_stop_rules({name: number})
            client.metrics()
        assert client.status().settings["problem.timeout_s"] == 5e-324
        with suppress(Conflict):
            client.change_stop_rules({"duration_s": 5e-324}, confirm=True)
        ring.await_finish(0)
    assert not ring.events(0, "internal_error")
