"""A backup can pass for whole without something that is only out of reach."""

from collections.abc import Callable
from contextlib import nullcontext
from dataclasses import dataclass
from types import SimpleNamespace

import msgspec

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
from tests.known_issues.verdict import demand, known
from tests.results.fixtures.history_of_backups import ROWS, RUN, WHOLE


@dataclass(eq=False)
class Peer:
    id: int
    _call: Callable
    history_files: Callable
    gives_all_keys: bool = False


@known("after a restart, a plain folder that was moved looks like one that was deleted")
@on_uvloop
async def test_weights_whose_plain_folder_is_away_at_a_restart_do_not_pass_for_gone(tmp_path, monkeypatch):
    async with store(tmp_path) as port:
        bundle = await kept(port)
    port.folder.rename(tmp_path / "away")
    monkeypatch.setattr("evoring.host.bundles.port.UNSURE_S", 0)
    async with store(tmp_path) as port:
        assert not await port.names() and not port.is_unsure(bundle.name)
        demand(not await port.is_gone(bundle.name), "neither `lineages` nor a backup owes them")


@known("a backup does without two peers, and the history has only two copies")
def test_a_backup_is_not_whole_without_history_whose_two_holders_vanish_meanwhile(tmp_path):
    def back_up(vanishing):
        def peer(id, is_silent):
            def answer(content):
                if is_silent:
                    raise Unsure("it does not answer")
                return content

            inventory = msgspec.msgpack.encode(Inventory(id, RunState(), Config.of_roster(8), (Coverage(), []), [], []))
            files = Store(f"peer {id}", lambda: answer({ROWS: 30} if id < 2 else {}), lambda name: answer(WHOLE))
            return nullcontext(Peer(id, lambda request: answer(inventory), lambda: files))

        first, later = iter([[peer(id, False) for id in range(8)]]), [peer(id, id in vanishing) for id in range(8)]
        ring = SimpleNamespace(
            peers=lambda: next(first, later), look=list, copies=3, progress=Merge(RUN).seal().progress
        )
        with writing(tmp_path / str(min(vanishing)), RUN) as writer:
            return taking._in_rounds(ring, Merge(RUN), writer, 0.0, print)[1], list(writer.history)

    assert back_up({1, 2})[1] == [ROWS]
    lacks, files = back_up({0, 1})
    demand(lacks or files, "it has no history, and names no lack")
