"""Only a folder that a launcher has made takes the place of `peer-I`."""

import shutil

import pytest

from evoring.launch import takeover
from tests.launch.fixtures.takeover import await_vacancy, folder  # noqa: F401


@pytest.fixture
def ring(folder):  # noqa: F811
    return folder


def take_over(ring):
    with takeover.life_lock(ring.data(3)):
        await_vacancy(ring)
    return ring.data(3)


@pytest.mark.parametrize("name", ["peer-3.20270106", "peer-3.1", "peer-4.1"])
def test_a_numbered_backup_is_nobodys_folder(ring, name):
    shutil.copytree(ring.path / "peer-3", ring.path / name)
    assert [ring.data(3)] == ring.all_data() == [ring.path / "peer-3"]


def test_a_takeover_leaves_backups_alone_and_a_backup_of_it_is_no_takeover(ring):
    shutil.copytree(ring.path / "peer-3", ring.path / "peer-3.1")
    (ring.path / "peer-3" / "peer.db").write_text("later")
    assert take_over(ring).name == "peer-3.2"
    shutil.copytree(ring.data(3), ring.path / "peer-3.20270106")
    assert ring.data(3).name == "peer-3.2"
    assert [(ring.path / name / "peer.db").read_text() for name in ("peer-3.1", "peer-3.2")] == ["state", "later"]


def test_a_takeover_stands_without_its_lock_file_or_without_its_mark(ring):
    data = take_over(ring)
    assert data.name == "peer-3.1" and not (ring.path / "peer-3.1.lock").exists()
    takeover.life_lock(data).close()
    shutil.rmtree(data)
    data.mkdir()
    assert ring.data(3) == data
