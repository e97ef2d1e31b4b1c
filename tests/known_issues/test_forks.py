"""Forks that wait without saying so, or for folders that they could do without."""

import asyncio

from evoring.launch.folder import RingFolder
from evoring.model.files import load_run
from evoring.model.search import ArchiveSettings, IslandSettings, StopRules
from evoring.peer import status
from evoring.proving.scenario import ForkSettings
from evoring.results import gathered
from evoring.results.fork.importer import _Importer
from evoring.results.fork.source import _OldRun
from tests.known_issues.verdict import demand, known
from tests.peer.watched import calm, watch
from tests.ring.fixtures.late_gathering import HERE
from tests.ring.harness import evoring, until, write_search


@known("nothing tells a read that hangs from that of a large folder")
def test_status_tells_of_an_import_that_has_hung_for_ten_minutes(monkeypatch):
    async def hang(importer, part):
        await asyncio.sleep(600)
        shown.append([each.kind for each in status.of_ring(importer._intake._node, None, best_refused=False).obstacles])
        await work(importer, part)

    work, shown = _Importer._await_the_samples, []
    monkeypatch.setattr(_Importer, "_await_the_samples", hang)
    search = IslandSettings(count=1, population=3), ArchiveSettings(size=3), StopRules(evaluations=20)
    watch(calm(1, *search, warm_up=0, duration_s=620, fork=ForkSettings(peers=1, fitness="same")))
    demand(shown[0] != ["importing"], shown)


@known("only `run --from` chooses the gathered result")
def test_a_fork_for_launch_owes_no_folder_of_a_machine_whose_results_were_gathered(tmp_path, launch):
    launcher = launch("run", write_search(tmp_path / "search"), "--peers", 1, dir=(ring := tmp_path / "ring"))
    until(lambda: launcher.ask(0, lambda client: client.top().candidates), "a leader")
    evoring("invite", "--dir", ring, "--out", invitation := tmp_path / "invitation.toml")
    launch("join", invitation, *HERE, "--exit-when-finished", dir=tmp_path / "joined")
    until(lambda: launcher.ask(0, lambda client: any(row.peer for row in client.history())), "the newcomer's work")
    evoring("stop", "--dir", ring, "--wait", 60)
    assert launcher.process.wait(90) == 0 and gathered.stands_for_absent_disks(RingFolder(ring))
    evoring("fork", ring / "run.toml", "--from", ring, "--out", tmp_path / "new.toml")
    source = _OldRun(run := load_run(tmp_path / "new.toml"), ring, tmp_path / "new/peer-0")
    in_reach, _ = source.look()
    with source.open(0) as part:
        demand(set(owed := part.facts().owed(run.fork)) <= set(in_reach), owed)
