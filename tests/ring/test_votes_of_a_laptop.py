"""The machine of `run --listen` has a peer for each core. The ring must not depend on it for that."""

from evoring.client import Client
from tests.ring.harness import ask, evoring, ports_in_a_row, until, write_search


def test_two_other_machines_read_the_best_and_retire_it_once_it_has_gone(tmp_path, launch, held):
    port = ports_in_a_row(3, held)
    invitation = tmp_path / "invitation.toml"
    options = "--peers", 3, "--listen", f"127.0.0.1:{port}", "--invitation", invitation
    laptop = launch("run", write_search(tmp_path / "project"), *options, dir=tmp_path / "laptop")
    until(invitation.exists, "the invitation")
    for name in "23":
        free = "--port", 0, "--http-port", 0, "--evaluators", 1
        other = launch("join", invitation, "--host", f"127.0.0.{name}", *free, dir=tmp_path / name)

    def is_settled(status):
        return status.peers == 5 and not status.joining and status.margin == 1

    until(lambda: is_settled(other.ask("m0", Client.status)), "the shares of the votes")
    until(lambda: sum(laptop.ask(peer, Client.this_peer).voting for peer in range(3)) == 1, "its one vote")
    best = until(lambda: other.ask("m0", Client.best), "a best").fitness
    evoring("submit", "--dir", tmp_path / "3", '{"x": 5}')  # which shows that the new voters no longer need the old
    laptop.kill()
    laptop.kill_peers()
    assert ask("best", "--dir", tmp_path / "3", "--wait", 30)["fitness"] >= best
    until(lambda: len(other.ask("m0", Client.status).down) == 3, "its absence")
    evoring("retire", "0-2", "--dir", tmp_path / "3", "--wait", 30)
    until(lambda: other.ask("m0", Client.status).peers == 2, "the smaller ring")
