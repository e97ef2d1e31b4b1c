"""A run that this version began takes no database of an earlier release."""

import shutil

import pytest

from evoring.model.errors import InvalidInput
from evoring.model.files import load_run, write_run
from evoring.results.fork.source import opened
from tests.ring.harness import events, evoring, refusal, write_search


@pytest.mark.parametrize(("format", "name"), [(1, "data"), (2, "peer-0")])
def test_a_peer_an_export_and_a_fork_refuse_it(tmp_path, sample, format, name):
    data = (ring := tmp_path / "ring") / "peer-0"
    evoring("run", write_search(tmp_path, "evaluations = 10"), "--peers", 1, "--dir", ring)
    for path in data.glob("peer.db*"):
        path.unlink()
    for path in (sample(format) / name).glob("peer.db*"):
        shutil.copy(path, data)
    assert "another run" in refusal("export", "--dir", ring, "--out", tmp_path / "export")

    evoring("fork", ring / "run.toml", "--out", tmp_path / "fork.toml")
    with pytest.raises(InvalidInput, match="another run"), opened(load_run(tmp_path / "fork.toml"), 0, [data]):
        pass

    boots = events(data / "events.jsonl", "boot")
    peer = "peer", ring / "run.toml", "--data", data, "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0"
    assert "peer.db belongs to another run" in refusal(*peer)
    assert events(data / "events.jsonl", "boot") == boots


def test_a_released_run_file_that_is_written_again_still_takes_its_own(tmp_path, sample):
    write_run(load_run(sample(2) / "run.toml"), tmp_path / "again.toml")
    assert load_run(tmp_path / "again.toml").format_at_init == 1
