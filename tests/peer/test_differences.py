import msgspec
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from evoring.model.search import StopRules
from evoring.peer.consensus.differences import KEPT, Difference, RecentDifferences
from evoring.peer.membership.config import Config, Leaving, Phase
from evoring.peer.membership.totals import Account, Totals
from evoring.peer.ports import DATAGRAM_PAYLOAD_BYTES
from evoring.peer.reconfiguration.next_config import removing

ids = st.sets(st.integers(1, 15))  # peer 0 always stays


def remove(config, peers):
    gone = sorted(peers & config.by_id.keys())
    return removing(config, gone, gone[:1], {peer: Account(Totals(peer)) for peer in gone})


changes = st.one_of(
    st.builds(lambda count: lambda config: config.joined((None, n, n) for n in range(count)), st.integers(1, 4)),
    st.builds(lambda peers, how: lambda config: config.changed(peers, leaving=how), ids, st.sampled_from(Leaving)),
    st.builds(lambda peers, votes: lambda config: config.changed(peers, voter=votes), ids, st.booleans()),
    st.builds(lambda peers: lambda config: remove(config, peers), ids),
    st.builds(lambda mb: lambda config: replace(config, settings={"archive.disk_mb": mb}), st.sampled_from([1, 1.0])),
    st.just(lambda config: replace(config, phase=Phase.FINISHED, stop=StopRules(duration_s=5.0))),
)


def sent(value):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(value), type=type(value))


@settings(deadline=None, derandomize=True)
@given(st.lists(st.lists(changes, max_size=3), max_size=5))
def test_a_difference_gives_the_very_config_that_it_was_made_from(epochs):
    before = Config.of_roster(10).succeeding(Config.unstarted(10))
    for epoch in epochs:
        after = before
        for change in epoch:
            after = change(after)
        after = after.succeeding(before)
        assert sent(Difference.between(before, after)).applied_to(sent(before)) == after
        before = after


def test_a_wave_of_leavers_fills_under_half_a_datagram():
    before = Config.of_roster(2000).succeeding(Config.unstarted(2000))
    after = before.changed(range(1500, 2000), leaving=Leaving.DRAINED).succeeding(before)
    assert len(msgspec.msgpack.encode(Difference.between(before, after))) < DATAGRAM_PAYLOAD_BYTES / 2


def test_a_peer_gets_the_whole_config_only_if_it_is_far_behind_or_on_another_branch():
    configs, recent = [Config.of_roster(3).succeeding(Config.unstarted(3))], RecentDifferences()
    for seat in range(KEPT + 1):
        following = configs[-1].joined([(None, seat, seat)]).succeeding(configs[-1])
        configs.append(recent.apply([Difference.between(configs[-1], following)], configs[-1]))
    latest, forked = configs[-1], configs[2].without({0}).succeeding(configs[2])
    assert recent.update(latest.version, latest) is None
    assert [recent.update(each.version, latest).whole for each in (configs[0], forked)] == [latest, latest]
    update = sent(recent.update(configs[1].version, latest))
    assert update.whole is None and update.version == latest.version
    assert all(RecentDifferences().apply(update.differences, meanwhile) == latest for meanwhile in configs[1:])
    assert RecentDifferences().apply(update.differences, forked) == forked
