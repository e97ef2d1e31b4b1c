"""Each mistake gets one clear message and no traceback, and changes nothing that is stored."""

import socket
from dataclasses import replace

import pytest

from tests.ring.harness import ask, contents, evoring, refusal, until, write_search


def peer_refusal(command):
    return refusal(*command.argv()[4:])


@pytest.mark.parametrize("command", ["run", "init"])
@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("[islands]\npopulaton = 3", "islands.population"),
        ('[problem]\nfactory = "absent:Problem"', "No module named 'absent'"),
        ('[problem]\nfactory = "broken:Problem"', "ZeroDivisionError"),
        ("[problem.options]\ncost = 1", "cost_s"),
    ],
)
def test_a_wrong_search_or_problem_creates_nothing(tmp_path, command, text, words):
    (tmp_path / "broken.py").write_text("1 / 0")
    (search := tmp_path / "search.toml").write_text(text)
    out = tmp_path / "out"
    assert words in refusal(command, search, "--peers", 3, "--dir" if command == "run" else "--out", out)
    assert not out.exists()


def test_a_peer_refuses_a_taken_port_another_runs_folder_and_other_data(tmp_path, new_ring):
    (peak := tmp_path / "peak.txt").write_text("0.5")
    search = write_search(tmp_path, problem='ignore = ["peak.txt"]\noptions = {peak_file = "peak.txt"}')
    ring = new_ring(search, 1)
    ring.start()
    elsewhere = replace(ring.command(0), listen=ring.free_address(), http=ring.free_address(), options=())
    assert "in use" in peer_refusal(elsewhere)
    ring.await_evaluations(0, 2)
    ring.processes[0].terminate()
    assert ring.processes[0].wait() == 0
    stored = contents(ring.data(0))

    with socket.create_server(("127.0.0.1", 0)) as squatter:
        taken = f"127.0.0.1:{squatter.getsockname()[1]}"
        for command in (replace(elsewhere, listen=taken), replace(elsewhere, http=taken)):
            message = peer_refusal(command)
            assert taken in message
            assert "in use" in message

    evoring("init", search, "--peers", 1, "--out", tmp_path / "other.toml")
    assert "another run" in peer_refusal(replace(elsewhere, run_file=tmp_path / "other.toml"))
    assert "never overwritten" in refusal("init", search, "--peers", 1, "--out", ring.run_file)

    peak.write_text("0.6")
    assert "'peak' is '0.6' here and '0.5' in the run" in peer_refusal(elsewhere)
    for copy in list(tmp_path.rglob("hill.py")):
        copy.unlink()
    assert "lacks or differs in hill.py" in peer_refusal(elsewhere)
    assert contents(ring.data(0)) == stored


def test_wrong_keys_are_refused_and_a_client_needs_only_the_token(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 3)
    ring.start()
    ring.processes[2].terminate()
    ring.processes[2].wait()
    until(lambda: all(ring.clients[peer].status().up == 2 for peer in (0, 1)), "its absence to be noticed")
    stored = contents(ring.data(2))
    (wrong := tmp_path / "wrong.toml").write_text(ring.run_file.read_text().replace(ring.run.secret, "0" * 64))
    for data in (ring.data(2), tmp_path / "fresh"):
        assert "secret" in peer_refusal(replace(ring.command(2), run_file=wrong, data=data))
    assert contents(ring.data(2)) == stored
    assert ask("status", *ring.at)["up"] == 2

    evoring("client-file", ring.run_file, "--out", client_file := tmp_path / "client.toml")
    assert ring.run.secret not in client_file.read_text()
    assert ask("best", client_file, "--at", ring.http[2], "--at", ring.http[0], "--wait", 30)["id"]
    assert "secret" in peer_refusal(replace(ring.command(2), run_file=client_file))
    wrong.write_text(client_file.read_text().replace(ring.run.api_token, "0" * 64))
    assert "api_token" in refusal("best", wrong, "--at", ring.http[0])
