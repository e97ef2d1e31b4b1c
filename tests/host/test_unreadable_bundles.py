"""An error that passes is no reason to delete weights."""

import errno
import io
import os
from unittest.mock import MagicMock

import evoring.peer.node
from evoring.host.bundles.shelf import Shelf
from evoring.peer.archive.store import ArchiveStore, Label, Retention
from evoring.system.bundles.format import path_of


def test_a_bundle_that_cannot_be_read_keeps_its_name(tmp_path, monkeypatch):
    def failing(*_, **__):
        raise OSError(errno.EIO, "Input/output error")

    (bundle := MagicMock()).name = bytes(32)
    (path := path_of(tmp_path, bundle.name)).write_bytes(b"weights")
    with monkeypatch.context() as patch:
        patch.setattr(io, "open", failing)
        assert not Shelf(tmp_path).verify(bundle)
    assert os.listdir(tmp_path) == [path.name]


def test_the_collector_spares_a_missing_bundle_while_a_row_names_it():
    ctx, node, bundle = MagicMock(), MagicMock(), MagicMock()
    node.archive = ArchiveStore(ctx, MagicMock())
    node.archive._add(Label(1.0, id := bytes(16), 100, Retention.ARCHIVED, b""))
    ctx.bundles.has.return_value = False
    node.archive._note_bundles({id: bundle})
    assert node.archive.label(id) is None
    assert bundle in evoring.peer.node.Node._spared_bundles(node)
