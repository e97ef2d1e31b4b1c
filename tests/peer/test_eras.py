from evoring.peer.rpc.clock import RingClock


def test_an_era_is_later_than_a_sleepers_though_every_peer_began_the_last():
    sleeper, restarted = RingClock(float), RingClock(float)
    for _ in range(5):
        sleeper.begin_era(epoch=1, restarts=10)
    restarted.begin_era(epoch=1, restarts=13)
    assert restarted.era > sleeper.era
