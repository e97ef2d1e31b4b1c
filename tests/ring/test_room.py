import os

from tests.ring.harness import evoring, write_search


def test_every_command_says_what_a_peer_needs_and_new_peers_that_cannot_have_it_say_so(tmp_path):
    search, run_file = write_search(tmp_path, population=100_000), tmp_path / "run.toml"  # of 2 KB each
    assert "A peer will need" in evoring("try", search, "-n", 1).stdout
    assert "A peer will need" in evoring("init", search, "--peers", 3, "--out", run_file).stdout
    small = {"env": os.environ | {"SLURM_MEM_PER_NODE": "200"}, "code": 2}
    for command in (
        ("run", search, "--peers", 3, "--dir", tmp_path / "a"),
        ("launch", run_file, "--host", "127.0.0.1", "--ids", "0-2", "--dir", tmp_path / "b"),
        ("peer", run_file, "--id", 0, "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0", "--data", tmp_path / "c"),
    ):
        assert "of memory, and its Slurm job was given 210 MB" in evoring(*command, **small).stderr
    assert not (tmp_path / "a").exists()
