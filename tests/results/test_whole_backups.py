"""A backup does not pass for whole without something that is only out of reach."""

import shutil
from collections.abc import Callable
from contextlib import nullcontext
from dataclasses import dataclass
from types import SimpleNamespace

import msgspec
import pytest

from evoring.model.errors import Unsure
from evoring.model.history import Store
from evoring.peer.consensus.run_state import RunState
from evoring.peer.inventory import Inventory
from evoring.peer.membership.config import Config
from evoring.peer.storage.leaders import Coverage
from evoring.results.backup import taking
from evoring.results.backup.writer import writing
from evoring.results.seal.merge import Merge
from tests.host.fixtures.bundles import kept, store
from tests.host.support import on_uvloop
from tests.results.fixtures.history_of_backups import ROWS, RUN, WHOLE


@dataclass(eq=False)
class Peer:
    id: int
    _call: Callable
    history_files: Callable
    gives_all_keys: bool = False


@on_uvloop
async def test_weights_whose_plain_folder_is_away_at_a_restart_do_not_pass_for_gone(tmp_path, monkeypatch):
    async with store(tmp_path) as port:
        bundle = await kept(port)
    port.folder.rename(tmp_path / "away")
    monkeypatch.setattr("evoring.host.bundles.port.UNSURE_S", 0)
    async with store(tmp_path) as port:
        assert not await port.names() and not port.is_unsure(bundle.name)
        assert not await port.is_gone(bundle.name), "neither `lineages` nor a backup owes them"


@on_uvloop
async def test_a_folder_that_went_from_under_a_peer_is_owed_over_restarts_until_an_operator_gives_it_up(tmp_path):
    async with store(tmp_path) as port:
        bundle = await kept(port)
        shutil.rmtree(port.folder)  # as a move to another file system does
        assert not await port.is_gone(bundle.name)
        port.folder.mkdir()
        (port.folder / ("0" * 64)).touch()  # newer weights
    async with store(tmp_path) as port:
        assert not await port.is_gone(bundle.name)
    (port.folder / ("0" * 64)).unlink()
    async with store(tmp_path) as port:
        assert not await port.is_gone(bundle.name)
    port.folder.with_suffix(".away").unlink()
    async with store(tmp_path) as port:
        assert await port.is_gone(bundle.name)


@pytest.mark.parametrize("down_from_the_start", [(), (0,), (0, 1)])
def test_a_backup_is_not_whole_without_history_whose_two_holders_vanish(tmp_path, down_from_the_start):
    def back_up(vanishing):
        def peer(id, is_silent):
            def answer(content):
                if is_silent:
                    raise Unsure("it does not answer")
                return content

            inventory = msgspec.msgpack.encode(Inventory(id, RunState(), Config.of_roster(8), (Coverage(), []), [], []))
            files = Store(f"peer {id}", lambda: answer({ROWS: 30} if id < 2 else {}), lambda name: answer(WHOLE))
            return nullcontext(Peer(id, lambda request: answer(inventory), lambda: files))

        first = iter([[peer(id, id in vanishing.intersection(down_from_the_start)) for id in range(8)]])
        later = [peer(id, id in vanishing) for id in range(8)]
        ring = SimpleNamespace(
            peers=lambda: next(first, later), look=list, copies=3, progress=Merge(RUN).seal().progress
        )
        with writing(tmp_path / str(min(vanishing)), RUN) as writer:
            return taking._in_rounds(ring, Merge(RUN), writer, 0.0, print)[1], list(writer.history)

    assert back_up({1, 2})[1] == [ROWS]
    lacks, files = back_up({0, 1})
    assert lacks or files, "it has no history, and names no lack"
