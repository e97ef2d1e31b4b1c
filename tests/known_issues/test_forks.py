"""Forks that keep scores which they should not, mix their sources, or spend their budget in vain."""

import asyncio
import os
from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace

from evoring.model.errors import InvalidInput
from evoring.model.files import load_run
from evoring.peer.quorum.owed import Imports
from evoring.results.fork.importer import _Importer
from evoring.results.fork.source import _OldRun
from tests.known_issues.verdict import demand, known
from tests.ring.harness import PATIENCE_S, evoring, write_search

RARELY = """
class Rarely(Hill):
    def evaluate(self, structure, parents):
        if structure["x"] > 100:
            {}
            return Result(solver.GAIN)
        return super().evaluate(structure, parents)

Hill = Rarely
"""
IMPORTS = {
    "by a computed name": "solver = __import__('SOLVER'.lower())",
    "through another": "from outer import solver",
}


@known("only packages that the reference evaluation loads, or that the project's code surely names, are compared")
@pytest.mark.parametrize("how", IMPORTS)
def test_an_upgrade_of_a_package_that_rare_structures_import_has_all_scored_again(tmp_path, monkeypatch, how):
    def install(name, version, code, needs=""):
        (site / f"{name}.dist-info").mkdir(parents=True, exist_ok=True)
        (site / f"{name}.dist-info/METADATA").write_text(f"Name: {name}\nVersion: {version}\n{needs}")
        (site / f"{name}.py").write_text(code)

    site = tmp_path / "site-packages"
    monkeypatch.setenv("PYTHONPATH", str(site), prepend=os.pathsep)
    install("outer", 1, "import solver", "Requires-Dist: solver\n")
    install("solver", 1, "GAIN = 1")
    search = write_search(project := tmp_path / "project")
    (project / "hill.py").write_text((project / "hill.py").read_text() + RARELY.format(IMPORTS[how]))
    evoring("init", search, "--peers", 1, "--out", "old.toml")
    install("solver", 2, "GAIN = 20")
    said = evoring("fork", "old.toml", "--out", "new.toml")
    demand(load_run(tmp_path / "new.toml").fork.rescore, said.stdout + said.stderr)


@known("`rescore` refuses each old network, and each refusal counts twice towards the budget")
def test_a_pitch_fork_with_another_horizon_gets_a_result_from_its_budget(tmp_path, launch):
    def search(horizon):
        options = f"[problem.options]\nflights = 3\ncost_s = 0.05\nhorizon = {horizon}\n"
        rest = "[islands]\ncount = 1\npopulation = 8\n[stop]\nevaluations = 8\n"
        (path := tmp_path / f"{horizon}.toml").write_text(options + rest)
        return path

    evoring("run", search(1), "--peers", 1, "--dir", "old")
    fork = launch("run", search(10), "--from", "old", dir=tmp_path / "new")
    fork.process.wait(PATIENCE_S)
    is_in_vain = all(each in fork.output for each in ("predicts Pitch, 1 ahead", "no evaluation gave a fitness"))
    demand(not is_in_vain, fork.output)
    fork.wait()


@known("the run file of 0.4.0 names no kind, and the ring knows that it imports a backup only once a part is read")
def test_an_old_fork_does_not_begin_on_a_backup_and_on_folders_at_once(tmp_path):
    def note(more):
        intake.imports = intake.imports.merge(more)

    async def part_of(kind):
        source = _OldRun(intake.run, tmp_path / kind, tmp_path / f"reader-of-{kind}")
        await source.call(source.look)
        return _Importer(source, intake, None)._opened(0)

    async def begin_on_both():
        async with await part_of("backup"):
            try:
                async with await part_of("ring"):
                    demand(False, "both kinds are being read")
            except InvalidInput as refusal:
                assert "this run imports" in str(refusal)

    evoring("run", write_search(tmp_path / "search", stop="evaluations = 20"), "--peers", 1, "--dir", "ring")
    evoring("backup", "--dir", "ring", "--out", "backup")
    evoring("fork", "ring/run.toml", "--out", "new.toml")
    intake = MagicMock(run=replace(load_run(tmp_path / "new.toml"), format_at_init=4), imports=Imports(), note=note)
    asyncio.run(begin_on_both())
