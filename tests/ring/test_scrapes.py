"""Prometheus must learn of a finish, or it takes the peers' silence for their death."""

import dataclasses
import time
import urllib.request

from evoring.launch.folder import RingFolder, Whereabouts
from evoring.web.scrapes import HEADER
from tests.ring.harness import evoring, until, write_search


def test_a_peer_that_is_scraped_exits_only_once_a_scrape_has_seen_the_finish(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 1)
    options = ("--exit-when-finished", "--linger-s", "0")
    peer = ring.spawn(dataclasses.replace(ring.command(0), options=options), "peer-0")
    until(ring.anyone.this_peer, "the peer")
    evoring("start", *ring.at)

    def scrape():
        headers = {"Authorization": f"Bearer {ring.run.api_token}", HEADER: "10"}
        with urllib.request.urlopen(
            urllib.request.Request(f"http://{ring.http[0]}/metrics", headers=headers)
        ) as answer:
            return answer.read().decode()

    assert 'state="finished"} 0' in scrape()
    ring.anyone.stop()
    ring.await_finish()
    time.sleep(2)
    assert peer.poll() is None
    assert 'state="finished"} 1' in scrape()
    assert peer.wait(20) == 0


def test_a_finish_withdraws_the_targets_of_peers_that_stopped_before_it(tmp_path, launch):
    (ring := RingFolder(tmp_path / "ring")).create()
    launcher = launch("run", write_search(tmp_path), "--peers", 1, dir=ring.path)
    launcher.await_evaluations(0, 1)
    ring.record("m7", Whereabouts("127.0.0.1:1", "127.0.0.1:1", "gone", 0.0))
    ring.publish_target("m7", "run", "127.0.0.1:1")
    assert len(list(ring.path.glob("targets/*"))) == 2
    evoring("stop", "--dir", ring.path)
    launcher.wait()
    assert not list(ring.path.glob("targets/*"))
