"""What is packed comes back as it was, and what does not belong is refused on the way in and on the way out."""

import io
import os
import random
import re

import msgspec
import pytest

from evoring.model import limits
from evoring.model.errors import InvalidInput
from evoring.system.bundles.format import CHUNK_BYTES, DRAFT, BundleDamaged, checked, path_of, write_draft
from evoring.system.bundles.packing import Source, pack_weights, read_weights, unpack


@pytest.fixture
def folders(tmp_path):
    for folder in (made := [tmp_path / name for name in ("given", "bundles", "out")]):
        folder.mkdir()
    return made


def stream(folder, bundle):
    return io.BytesIO(path_of(folder, bundle.name, DRAFT).read_bytes())


def tree(root):
    return {p.relative_to(root): p.is_file() and (p.read_bytes(), p.stat().st_mode & 0o100) for p in root.rglob("*")}


@pytest.mark.parametrize("size", [0, 1, CHUNK_BYTES, 2 * CHUNK_BYTES + 1])
def test_weights_come_back(tmp_path, size):
    bundle = pack_weights(tmp_path, weights := os.urandom(size))
    assert (read_weights(stream(tmp_path, bundle), bundle) == weights) is True and not bundle.is_folder


@pytest.mark.parametrize(
    "sizes",
    [
        {},
        {"empty": 0, "a/b/c": CHUNK_BYTES, "a/d": 2 * CHUNK_BYTES + 5, "hollow": None},
        {"new\nline": 1, "\udcff not text": 2, "-rf *": 3, "...": 4, "back\\slash": 5, "é" * 127: 6},
        {f"{number:0250}": number % 7 for number in range(4200)},  # the list takes over a chunk
    ],
)
def test_a_folder_comes_back(folders, sizes):
    given, bundles, out = folders
    for name, size in sizes.items():
        (given / name if size is None else (given / name).parent).mkdir(parents=True, exist_ok=True)
        if size is not None:
            (given / name).write_bytes(random.Random(size).randbytes(size))
            (given / name).chmod(0o755 if size % 2 else 0o644)
    bundle = Source(given).pack(bundles)
    unpack(stream(bundles, bundle), bundle, out)
    assert (tree(out) == tree(given)) is True
    assert bundle.is_folder and bundle.size == sum(filter(None, sizes.values()))


def test_every_flipped_byte_and_every_cut_is_noticed(folders):
    given, bundles, _ = folders
    (given / "model").write_bytes(b"weights")
    bundle = Source(given).pack(bundles)
    whole = b"".join(checked(stream(bundles, bundle), bundle))
    assert whole == stream(bundles, bundle).read()
    for at in range(len(whole)):
        for damaged in (whole[:at], whole[:at] + bytes([whole[at] ^ 0x80]) + whole[at + 1 :]):
            with pytest.raises(BundleDamaged):
                list(checked(io.BytesIO(damaged), bundle))


@pytest.mark.parametrize(
    ("make", "cause"),
    [
        (lambda path: path.symlink_to("elsewhere"), "'odd' is a symbolic link"),
        (os.mkfifo, "'odd' is a device, a pipe or a socket"),
        (lambda path: (path.touch(), os.truncate(path, limits.FILES_BYTES + 1)), "more than the limit"),
        (lambda path: path.joinpath(*["x" * 250] * 5).mkdir(parents=True), "past the limit of 1024 bytes"),
        (lambda path: path.parent.rmdir(), "No such file"),
    ],
)
def test_an_unfit_folder_is_refused_with_its_cause(folders, make, cause):
    make(folders[0] / "odd")
    with pytest.raises(InvalidInput, match=re.escape(cause)):
        Source(folders[0])


@pytest.mark.parametrize("later", [b"", b"more than before"])
def test_a_file_that_changes_is_refused_and_leaves_nothing(folders, later):
    given, bundles, _ = folders
    (given / "model").write_bytes(b"weights")
    source = Source(given)
    (given / "model").write_bytes(later)
    with pytest.raises(InvalidInput, match="changed after evaluate"):
        source.pack(bundles)
    assert os.listdir(bundles) == []


@pytest.mark.parametrize("name", ["a copied file", "empty", "new"])
def test_a_folder_that_changes_while_another_of_its_files_is_copied_is_refused(tmp_path, name):
    (given := tmp_path / "given").mkdir()
    for each, size in (("a copied file", 1), ("b", 3 * CHUNK_BYTES), ("empty", 0)):
        (given / each).write_bytes(bytes(size))
        os.utime(given / each, (0, 0))
    with pytest.raises(InvalidInput, match=f"{name}' changed after evaluate"):
        Source(given).pack(tmp_path / "bundles", on_chunk=lambda: (given / name).write_bytes(b"!"))


@pytest.mark.parametrize(
    "entries",
    [
        *([(path, 1)] for path in (b"../escaped", b"/escaped", b"", b".", b"a/b", b"a\0", b"x" * 256, "text")),
        [(b"..", None), (b"../escaped", 1)],
        [(b"a", None), (b"a//b", 1)],
        [(b"a", 0), (b"a/b", 1)],
        [(b"a", 0), (b"a", 1)],
        [(b"a", -1), (b"b", 2)],
        [(b"a", 2)],
    ],
)
def test_a_forged_list_is_refused_before_anything_is_written(folders, entries):
    _, bundles, out = folders
    listed = msgspec.msgpack.encode([(bytes(out) + p if p[:1] == b"/" else p, size) for p, size in entries])
    bundle = write_draft(bundles, len(listed), 1, [listed + b"x"])
    with pytest.raises(BundleDamaged):
        unpack(stream(bundles, bundle), bundle, out)
    assert os.listdir(out) == [] and not (out.parent / "escaped").exists()
