"""Finished searches of one peer, with what objectives and large weights rule out in the sample's ring."""

import shutil
import statistics
import tarfile
import tempfile
from pathlib import Path

import msgspec

from evoring import FunctionProblem
from evoring.host.folder import DATABASE
from evoring.host.stopped import untouched
from evoring.model.generations import Draw, Generation
from evoring.peer.island_replication.store import read_everything
from evoring.results.backup.folder import Backup
from evoring.system.bundles.unread import candidate_in
from tests.ring.harness import ask, evoring
from tests.stored import bowl

LEFT_OUT = (".log", "events.jsonl", "__pycache__")
COMMON = 'islands = { count = 1, population = 4 }\narchive.size = 4\n[problem]\ndirection = "minimize"\n'
FUNCTION = 'factory = "evoring:FunctionProblem"\nmethod = "es"\noptions = {{ function = "bowl:{}", space = "bowl:{}" }}'
SEARCHES = {
    "cma": (FUNCTION.format("exact", "few"), 150),
    "gradient": (FUNCTION.format("noisy", "many") + "\nnoisy = true", 1500),
    "wide": ('factory = "bowl:Walk"', 100),
}


def distribution_of(run, source):
    """Of a stopped run or a backup. Only the problem can read a generation, so it is asked for samples."""
    generation, winner = candidate_in(source.seal.generation, source.folders), source.seal.winner
    problem = FunctionProblem(bowl.exact, getattr(bowl, run.problem.options["space"].removeprefix("bowl:")))
    problem.use_settings(run.problem)
    samples = [problem.distribution.sample(generation, Draw(turn, 0)).structure for turn in range(400)]
    results = [problem.evaluate(each, [generation]) for each in samples]
    return {
        "generation": Generation.of(source.seal.generation).header.generation,
        "loss": statistics.mean(getattr(each, "fitness", each) for each in results),
        "winner": winner and [winner.id.hex(), winner.mean, winner.standard_error, winner.repeats],
        "repeats": source.seal.repeats,
    }


def trend_in(folder):
    """Of the wide island, of which nothing else is stored."""
    with untouched(folder / "ring/peer-0" / DATABASE) as connection:
        (manifest,) = read_everything(connection)[0][0].values()
    return msgspec.structs.asdict(manifest.head.island_stats[0].trend)


def write(target):
    told = {}
    with tempfile.TemporaryDirectory() as scratch, tarfile.open(target / "searches.tar.xz", "w:xz") as packed:
        for name, (problem, evaluations) in SEARCHES.items():
            (folder := Path(scratch, name)).mkdir()
            shutil.copy(bowl.__file__, folder)
            (folder / "search.toml").write_text(f"stop.evaluations = {evaluations}\n{COMMON}{problem}\n")
            evoring("run", "search.toml", "--peers", 1, "--dir", "ring", cwd=folder)
            evoring("backup", "--dir", "ring", "--out", "backup", cwd=folder)
            backup = Backup.open(folder / "backup")
            told[name] = distribution_of(backup.load_run(), backup) if backup.seal.generation else trend_in(folder)
            told[name]["answer"] = ask("winner", "--dir", "ring", cwd=folder)
            packed.add(folder, name, filter=lambda each: None if each.name.endswith(LEFT_OUT) else each)
    (target / "searches.json").write_bytes(msgspec.json.encode(told) + b"\n")
