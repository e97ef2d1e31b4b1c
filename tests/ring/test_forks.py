"""A fork begins with all of the old run's results, under one fitness, and leaves the old run as it is."""

import json
import shutil
from collections import Counter
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from evoring.client import Client
from evoring.host.folder import DATABASE, DataFolder
from evoring.host.stopped import untouched
from evoring.launch.folder import RingFolder
from evoring.model.files import load_run
from evoring.model.search import Fork
from evoring.peer.island_replication.store import read_everything
from evoring.peer.storage import archive, blobs
from evoring.results.fork.source import opened
from tests.ring.fixtures.forks import PROBLEM, entries, rescored, write_search
from tests.ring.harness import Ring, contents, evoring, refusal, until


@pytest.fixture(scope="module")
def old(tmp_path_factory):
    folder = tmp_path_factory.mktemp("old")
    evoring("run", write_search(folder / "project", evaluations=150), "--peers", 3, "--dir", folder / "ring")
    before = contents(folder / "ring")
    yield RingFolder(folder / "ring")
    assert contents(folder / "ring") == before


def members(ring, peer):
    with untouched(ring.data(peer) / DATABASE) as connection:
        (manifest,) = read_everything(connection)[0][peer].values()
        return [record.candidate() for ref in manifest.members() if (record := blobs.get(connection, peer, ref))]


def everything(ring, peers):
    return entries(ring) | {each.id: each for peer in range(peers) for each in members(ring, peer)}


def assert_imported(old, new, peers, fitness_of):
    """Every entry is archived on three disks, with its weights and parents, and every score is the new one."""
    before, after = everything(old, 3), entries(new)
    assert entries(old).keys() <= after.keys()
    for id in before.keys() & after.keys():
        assert (after[id].weights, after[id].parents) == (before[id].weights, before[id].parents)
    held = everything(new, peers).values()
    assert [each.id for each in held if each.fitness != fitness_of(each.structure["x"])] == []
    ever = before | everything(new, peers)
    assert set(sorted(ever, key=lambda id: -fitness_of(ever[id].structure["x"]))[:10]) <= after.keys()
    copies = Counter()
    for data in new.all_data():
        with untouched(data / DATABASE) as connection:
            copies.update(label[0].hex() for label in archive.labels(connection) if label[3] > archive.Retention.LEADER)
    assert min(copies[id] for id in entries(old)) >= min(3, peers)


def test_a_new_secret_keeps_every_score_and_each_peer_its_islands(old, tmp_path):
    search, out, new = write_search(tmp_path / "project"), tmp_path / "new.toml", RingFolder(tmp_path / "ring")
    assert "will be kept" in evoring("fork", old.run_file, "--search", search, "--out", out).stdout
    before, after = old.load_run(), load_run(out)
    assert not {before.run_id, before.secret, before.api_token} & {after.run_id, after.secret, after.api_token}
    evoring("run", out, "--from", old.path, "--dir", new.path)
    assert_imported(old, new, 3, lambda x: -abs(x - 0.25))
    assert rescored(search.parent).total() <= 3 * (3 + 4), "only the probes, and the checks of the fitness"
    for peer in range(3):
        held = {each.id: each for each in members(new, peer)}
        worst = min(each.fitness for each in held.values())
        assert [each.id for each in members(old, peer) if each.fitness > worst and each.id not in held] == []
        assert sum(held.get(each.id) == each for each in members(old, peer)) >= 20, "as they were, origin included"


@pytest.mark.parametrize(
    ("change", "peers", "fitness_of"),
    [
        ({"slope": -2}, 2, lambda x: 2 * abs(x - 0.25)),
        ({"peak": 5}, 5, lambda x: -abs(x - 5)),  # which the problem does not declare
        (
            {"code": PROBLEM.replace("weights=c", "metrics={'new': 1}, weights=c")},  # the probes would not show it
            3,
            lambda x: -abs(x - 0.25),
        ),
    ],
    ids=["option", "data", "code"],
)
def test_any_change_of_the_problem_has_every_result_scored_again(old, tmp_path, change, peers, fitness_of):
    search, new = write_search(tmp_path / "project", **change), RingFolder(tmp_path / "ring")
    evoring("run", search, "--from", old.path, "--peers", peers, "--dir", new.path)
    assert_imported(old, new, peers, fitness_of)
    counts = rescored(search.parent)
    assert counts.keys() >= everything(old, 3).keys()


def test_crashes_in_the_middle_lose_nothing_and_repeat_little(old, tmp_path, launch):
    search, new = write_search(tmp_path / "project", slope=2, rescore_s=0.15), RingFolder(tmp_path / "ring")
    first = launch("run", search, "--from", old.path, dir=new.path)
    until(lambda: len(rescored(search.parent)) > 50, "half of the results")
    first.kill()
    first.kill_peers()
    before = rescored(search.parent)
    assert len(before) < len(everything(old, 3))
    shutil.rmtree(new.data(1))
    (search.parent / "rescored").write_text("")
    launch("run", dir=new.path).wait()
    assert_imported(old, new, 3, lambda x: -2 * abs(x - 0.25))
    after = rescored(search.parent)
    assert before.keys() | after.keys() >= everything(old, 3).keys()
    assert len(before.keys() & after.keys()) < len(before) * 0.6  # the wiped peer's last 2 s, and what others share


def test_a_stop_puts_the_rest_off_until_the_run_is_continued(old, tmp_path, launch):
    search, new = write_search(tmp_path / "project", slope=2, rescore_s=0.5), RingFolder(tmp_path / "ring")
    first = launch("run", search, "--from", old.path, dir=new.path)
    until(lambda: len(rescored(search.parent)) > 6, "the first results")
    first.ask(0, Client.stop)
    first.wait()
    assert len(rescored(search.parent)) < 60
    (search.parent / "rescore_s").write_text("0")
    evoring("continue", "--dir", new.path, "--evaluations", 100)
    assert_imported(old, new, 3, lambda x: -2 * abs(x - 0.25))


def test_what_one_peer_or_one_version_of_the_code_made_can_be_dropped(old, tmp_path):
    search, out, new = write_search(tmp_path / "project"), tmp_path / "new.toml", RingFolder(tmp_path / "ring")
    ((bad, _),) = Counter(each.origin.peer for each in everything(old, 3).values()).most_common(1)
    evoring("fork", old.run_file, "--search", search, "--out", out, "--drop-peer", bad, "--drop-code", "0" * 12)
    evoring("run", out, "--from", old.path, "--dir", new.path)
    dropped = {id for id, each in everything(old, 3).items() if each.origin.peer == bad}
    assert dropped and not dropped & everything(new, 3).keys()
    assert entries(old).keys() - dropped <= entries(new).keys()
    (code,) = {each.origin.code for each in entries(old).values()}
    run = replace(load_run(out), fork=replace(load_run(out).fork, drop_peers=(), drop_code=(code,)))
    with opened(run, 0, [old.data(0)]) as part:
        assert all(part.is_dropped(part.read(item)) for item in part.items) and not part.probes(run.snapshot)


def test_a_peer_imports_a_folder_that_0_2_0_wrote(tmp_path):
    stored = Path(__file__).parent.parent / "stored"
    folder = shutil.copytree(stored / "format-1", tmp_path / "old")
    (folder / "ration").write_text("50")  # to score all 40 again; then it stands still, so the islands can be compared
    told, before = json.loads((folder / "answers.json").read_bytes()), contents(folder / "data")
    (new := tmp_path / "new").mkdir()
    (search := folder / "search.toml").write_text(
        '[problem]\nfactory = "problem:Rationed"\ndirection = "minimize"\n'
        "[islands]\ncount = 2\npopulation = 10\n[stop]\nevaluations = 1\n"
    )
    with closing(Ring(new, search, 1)) as ring:
        ring.run_file.unlink()
        evoring("fork", folder / "run.toml", "--search", search, "--out", ring.run_file)
        command = ring.command(0)
        ring.spawn(type(command)(**vars(command) | {"options": ("--from", str(folder / "data"))}), "peer-0")
        with Client(ring.run_file, ring.http[0], patience_s=30) as client:
            client.start()
            until(lambda: client.status().state == "finished", "the finish")
            for id, fitness, structure, _, parents, _ in told["archive"]:
                entry = client.get(id)
                assert (entry.fitness, entry.structure, entry.parents) == (fitness, structure, parents)
                assert entry.archived
            for ids, island in zip(told["islands"], client.islands().islands, strict=True):
                assert set(ids) <= {each.id for each in island}
            assert client.best().id == told["best"]
    assert contents(folder / "data") == before


def test_a_lost_folder_is_made_up_for_by_its_copies_and_a_damaged_one_gives_what_it_can(old, tmp_path):
    ring, run = RingFolder(shutil.copytree(old.path, tmp_path / "old")), old.load_run()
    run, lost = replace(run, fork=Fork(run.run_id, 3, 40)), {each.id for each in members(ring, 2)}
    shutil.rmtree(ring.data(2))
    with opened(run, 0, [ring.data(0)]) as part:
        whole = {item.id for item in part.items}
        assert len(lost - {item.id.hex() for item in part.items if item.homes}) <= 3  # late migrants
    with untouched(ring.data(0) / DATABASE) as connection:
        ((page,), (size,)) = (
            connection.execute(query).fetchone()
            for query in ("SELECT rootpage FROM sqlite_master WHERE name = 'labels'", "PRAGMA page_size")
        )
    with (ring.data(0) / DATABASE).open("r+b") as file:
        file.seek((page - 1) * size)
        file.write(b"\xff" * size)
    with opened(run, 0, [ring.data(0)]) as part:
        assert {item.id for item in part.items if part.read(item)} == whole


def test_a_wrong_folder_is_refused_before_anything_is_made(old, tmp_path):
    search, out, new = write_search(tmp_path / "project"), tmp_path / "new.toml", tmp_path / "ring"
    evoring("fork", old.run_file, "--search", search, "--out", out)
    peer = ("--data", new, "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0")
    assert "never overwritten" in refusal("fork", old.run_file, "--out", out)
    assert "12 hex digits" in refusal("fork", old.run_file, "--out", new, "--drop-code", "v2")
    assert "is no fork" in refusal("peer", old.run_file, *peer, "--from", old.data(0))
    assert "holds no peer's data" in refusal("peer", out, *peer, "--from", tmp_path / "absent")
    assert "left as it is" in refusal("run", out, "--from", old.path, "--dir", old.path / "inside")
    other = shutil.copytree(Path(__file__).parent.parent / "stored/format-1/data", tmp_path / "other")
    assert "belongs to run stored" in refusal("run", out, "--from", other, "--dir", new)
    with closing(DataFolder(old.data(1), old.load_run().run_id, 1)):
        assert "in use by a peer of the old run" in refusal("run", out, "--from", old.path, "--dir", new)
    assert not new.exists()
    new.mkdir()
    shutil.copy(out, new / "run.toml")
    assert "give --from" in refusal("run", "--dir", new)


def test_a_launcher_imports_every_folder_into_one_wide_peer(old, tmp_path, launch):
    search, out, new = write_search(tmp_path / "project", slope=3), tmp_path / "new.toml", RingFolder(tmp_path / "ring")
    evoring("fork", old.run_file, "--search", search, "--out", out, "--peers", 1)
    options = ("--host", "127.0.0.1", "--port", 0, "--http-port", 0, "--evaluators", 2, "--ids", 0)
    launcher = launch(
        "launch", out, *options, "--from", old.path, "--exit-when-finished", "--linger-s", 0, dir=new.path
    )
    until(lambda: launcher.ask(0, Client.start) or True, "the start")
    launcher.wait()
    assert_imported(old, new, 1, lambda x: -3 * abs(x - 0.25))
    assert [Path(event["folder"]) for event in launcher.events(0, "imported")] == old.all_data()
