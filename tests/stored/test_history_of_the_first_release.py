"""0.2.0 kept no history, and no disk is to blame for that."""

from tests.ring.harness import evoring


def test_the_note_on_the_missing_rows_names_the_release(sample, tmp_path):
    ring = sample(1)
    disks = [word for each in ring.glob("*/peer.db") for word in ("--data", each.parent)]
    done = evoring("history", ring / "run.toml", *disks, "--out", tmp_path / "history.csv")
    assert "0.2.0, which kept none" in done.stderr
