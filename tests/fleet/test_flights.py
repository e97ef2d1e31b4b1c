"""The built-in pitch search on a real sshd."""

from evoring.pitch.data.generated import write_logs
from tests.ring.harness import ask, evoring


def test_a_fleet_gets_the_logs_and_is_rescored_on_an_added_flight(hosts):
    write_logs(logs := hosts.hidden / "project/logs", 1, 4)
    (added := max(logs.iterdir())).rename(spare := hosts.hidden / added.name)
    search, ring = logs.with_name("search.toml"), ("--dir", hosts.hidden / "ring")
    search.write_text('[problem.options]\ndata = "logs"\ncost_s = 0.05\n[stop]\nevaluations = 4\n')
    hosts.boot(1)
    hosts.list(1)
    evoring("up", search, *hosts.options, *ring)
    evoring("status", *ring, "--watch")
    best = ask("best", *ring)

    spare.rename(added)
    assert "no input is sent" in evoring("up", *ring).stdout
    assert not (hosts.place(1) / "project/logs" / added.name).exists()
    evoring("update", "--rescore", *ring)
    evoring("status", *ring, "--watch")
    assert (hosts.place(1) / "project/logs" / added.name).exists() and ask("get", *ring, best["id"])
