"""A file of a backup that cannot be read is not thereby damaged."""

import errno
import tarfile
from pathlib import Path

import pytest

from evoring.model.errors import InvalidInput
from evoring.results.backup.folder import FILES, Backup, read_contents
from evoring.results.backup.mark import PACKS, WHOLE
from evoring.results.backup.writer import writing


@pytest.mark.parametrize("folder", [FILES, PACKS])
def test_a_read_error_is_reported_and_deletes_nothing(tmp_path, monkeypatch, folder):
    with tarfile.open(Path(__file__).parent / "format-4/backup.tar.xz") as packed:
        packed.extractall(tmp_path, filter="data")
    path, real_open = next(tmp_path.rglob(WHOLE)).parent, Path.open
    backup, before = Backup(path, read_contents(path / WHOLE)), set((path / folder).iterdir())

    def failing(file, mode="r", *rest, **named):
        if file in before and mode == "rb":
            raise OSError(errno.ESTALE, "Stale file handle")
        return real_open(file, mode, *rest, **named)

    monkeypatch.setattr(Path, "open", failing)
    with pytest.raises(InvalidInput, match="Stale file handle"), writing(path, backup.load_run()) as writer:
        writer.commit(backup.seal, [])
    assert set((path / folder).iterdir()) == before
