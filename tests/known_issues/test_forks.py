"""Forks that wait for folders that they could do without."""

from evoring.launch.folder import RingFolder
from evoring.model.files import load_run
from evoring.results import gathered
from evoring.results.fork.source import _OldRun
from tests.known_issues.verdict import demand, known
from tests.ring.fixtures.late_gathering import HERE
from tests.ring.harness import evoring, until, write_search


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
