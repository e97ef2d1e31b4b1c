"""The old disk that a drill puts back."""

import time
from random import Random

from evoring.proving.drill import disks


def contents(folder):
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def test_a_copy_is_of_the_moment_at_which_it_was_taken(tmp_path):
    data, aside, rng = tmp_path / "data", tmp_path / "aside", Random(0)
    data.mkdir()
    for name in ("changed", "shrunk", "grown", "removed", "same"):
        (data / name).write_bytes(rng.randbytes(700_000))
    copy = disks.Copy(data, aside)
    copy.draft()
    for name, size in (("changed", 700_000), ("shrunk", 300_000), ("grown", 900_000)):
        with (data / name).open("r+b") as file:
            file.seek(size - 5)
            file.write(b"newer")
            file.truncate()
    (data / "removed").unlink()
    (data / "new").mkdir()
    (data / "new" / "file").write_bytes(b"new")
    copy.take()
    then, taken_by = contents(data), time.time()
    (data / "same").write_bytes(b"too late")
    assert not aside.exists()
    time.sleep(0.02)
    copy.finish()
    assert contents(aside) == then
    assert aside.stat().st_mtime <= taken_by
