"""A retired peer never passes for one that has left, and handed everything over."""

from evoring.peer.membership.config import Config
from evoring.peer.reconfiguration.next_config import removing


def test_a_peer_that_was_retired_long_ago_is_still_called_retired():
    config = removing(Config.of_roster(1000), [2], [2], {})
    for peer in range(3, 700):
        config = removing(config, [peer], [peer] * (peer % 2), {})
    assert config.retired == (2, *range(3, 700, 2))
