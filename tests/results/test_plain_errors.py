"""Neither a failing disk nor the name of a folder ends a command with a traceback."""

import errno
import os
from unittest.mock import MagicMock

import pytest

from evoring.cli import app
from evoring.results.history import write_history, writer_for


def test_an_error_of_the_disk_is_one_sentence(monkeypatch, capsys):
    monkeypatch.setattr(app, "app", MagicMock(side_effect=OSError(errno.EIO, "Input/output error", "ring/launched")))
    with pytest.raises(SystemExit, match="1"):
        app.main()
    assert "ring/launched: Input/output error" in capsys.readouterr().err


def test_parquet_is_written_in_a_folder_whose_name_is_not_utf_8(tmp_path):
    pytest.importorskip("polars")
    (out := tmp_path / os.fsdecode(b"caf\xe9") / "history.parquet").parent.mkdir()
    write_history(MagicMock(batches=list), writer_for(out), out)
    assert out.read_bytes().startswith(b"PAR1")
