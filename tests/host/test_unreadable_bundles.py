"""An error that passes is no reason to delete weights, or to say that they are gone."""

import errno
import os
import shutil

import pytest

from evoring.host.bundles import port as ports
from evoring.host.bundles import shelf
from evoring.peer.ports import DiskError
from evoring.system.bundles.format import DRAFT, path_of
from evoring.system.bundles.packing import pack_weights
from tests.host.fixtures.bundles import WEIGHTS, flip, kept, store
from tests.host.fixtures.unreadable_bundles import failing
from tests.host.support import on_uvloop, until


@pytest.mark.parametrize("number", [errno.EIO, errno.EMFILE, errno.ESTALE, errno.EACCES])
@on_uvloop
async def test_a_bundle_that_cannot_be_read_keeps_its_name_and_comes_back(tmp_path, monkeypatch, number):
    async with store(tmp_path) as port:
        bundle = await kept(port)
        with monkeypatch.context() as patch:
            patch.setattr(shelf.format, "checked", failing(number))
            assert not await port.verify(bundle) and port.is_unsure(bundle.name)
        assert os.listdir(port.folder) == [bundle.name.hex()]
        assert await port.verify(bundle) and not port.is_unsure(bundle.name)


@on_uvloop
async def test_a_listing_that_fails_is_not_an_empty_one(tmp_path, monkeypatch):
    async with store(tmp_path) as port:
        with monkeypatch.context() as patch, pytest.raises(DiskError):
            patch.setattr(os, "scandir", failing(errno.EIO))
            await port.names()


@pytest.mark.parametrize("leaves_a_folder", [False, True])
@on_uvloop
async def test_a_folder_that_is_away_proves_no_absence(tmp_path, leaves_a_folder):
    async with store(tmp_path) as port:
        bundle, draft = await kept(port), pack_weights(port.folder, b"weights")
        port.folder.rename(tmp_path / "away")
        if leaves_a_folder:
            port.folder.mkdir()
        await port.names()
        await until(lambda: port.lost)
        assert port.is_unsure(bundle.name)
        with pytest.raises(DiskError):
            await port.adopt(draft)
        (tmp_path / "away").rename(port.folder)
        assert await port.verify(bundle) and await port.adopt(draft)


@pytest.mark.parametrize("delete", [os.unlink, lambda path: shutil.rmtree(path.parent)])
@on_uvloop
async def test_a_deletion_does(tmp_path, delete):
    async with store(tmp_path) as port:
        delete(path_of(port.folder, (bundle := await kept(port)).name))
        assert not await port.verify(bundle) and not port.is_unsure(bundle.name)


@on_uvloop
async def test_a_file_is_given_up_only_while_the_disk_works_for_others(tmp_path, monkeypatch):
    async with store(tmp_path) as port:
        bundle = await kept(port)
        monkeypatch.setattr(shelf.format, "checked", failing(errno.EIO))
        await port.verify(bundle)
        for probe, is_unsure in ((failing(errno.EIO), True), (shelf.Shelf.probe, False)):
            monkeypatch.setattr(shelf.Shelf, "probe", probe)
            port._unsure[bundle.name] -= ports.UNSURE_S
            await port.names()
            assert port.is_unsure(bundle.name) == is_unsure


@pytest.mark.parametrize("was_used", [False, True])
@on_uvloop
async def test_a_torn_draft_is_refused_though_its_volume_is_mounted_late(tmp_path, was_used):
    (volume := tmp_path / "volume").mkdir()
    (folder := tmp_path / "bundles").symlink_to(volume)
    async with store(tmp_path) as port:
        if was_used:
            await kept(port)
        sound, torn = pack_weights(folder, WEIGHTS), pack_weights(folder, WEIGHTS)
    flip(path_of(folder, torn.name, DRAFT))
    volume.rename(tmp_path / "away")
    async with store(tmp_path) as port:
        (tmp_path / "away").rename(volume)
        assert [await port.adopt(each) for each in (sound, torn)] == [True, False]
