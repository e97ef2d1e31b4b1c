import shutil
import tarfile
from pathlib import Path

import pytest

RELEASED = sorted(int(each.name.removeprefix("format-")) for each in Path(__file__).parent.glob("format-*[0-9]"))
SAMPLES = [*RELEASED, "5-early"]  # from before the last fixes of that format's release


@pytest.fixture
def sample(tmp_path):
    """Gives a copy of what a release has stored. If a test of it fails, mend the code and leave the sample alone."""

    def copy(format):
        folder = shutil.copytree(Path(__file__).parent / f"format-{format}", tmp_path / f"format-{format}")
        for packed in folder.glob("*.tar.xz"):
            with tarfile.open(packed) as peers:
                peers.extractall(folder, filter="data")
        return folder

    return copy
