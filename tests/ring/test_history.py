"""`evoring history`, `failures` and `reevaluate`, and what status says of single peers."""

import json
import math
import shutil
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from unittest.mock import ANY

import polars

from evoring.host.history.folder import HISTORY, sizes
from tests.ring.fixtures.history import gathered, rows_of, search_of, without_checks
from tests.ring.harness import ask, contents, evoring, refusal, until, write_search


def copies(ring, peers):
    """For each file, whether two of these peers have all of it."""
    held = [sizes(ring.data(peer) / HISTORY) for peer in peers]
    largest = {name: sorted(each.get(name, 0) for each in held)[-2:] for files in held for name in files}
    return {name: second == first for name, (second, first) in largest.items()}


def test_any_peer_tells_of_all_failures_and_gives_every_evaluation_once(tmp_path, new_ring):
    ring = new_ring(search_of(tmp_path, "Uneven"), 3)
    ring.start()
    one, client = [ring.run_file, "--at", ring.http[0]], ring.clients[0]

    def named():
        return {(each.kind, *each.peers) for each in client.status().obstacles}

    until(lambda: {("failing", 1), ("slow", 2)} <= named(), "status to name both peers")
    status = evoring("status", *one).stdout
    assert "healthy" not in status and "evoring 0." in status and len(client.status().failure_causes) == 1
    until(lambda: len({(each.version, each.code) for each in client.ring().members}) == 1, "one version")
    submitted = client.submit({"x": 1234})
    client.stop()
    ring.await_finish()
    until(lambda: len({each.status().evaluations for each in ring.clients}) == 1, "the counts to agree")

    rows, told = gathered(tmp_path / "all.csv", *one)
    assert (told["rows"], told["missing"], told["notes"]) == (len(rows), 0, [])
    counted = without_checks(rows)
    assert len(counted) == client.status().evaluations
    assert {int(row["peer"]) for row in rows if (row["purpose"], row["number"]) == ("check", "0")} == set(ring.ids)
    assert Counter(int(row["peer"]) for row in counted) == {peer: ring.evaluations(peer) for peer in ring.ids}
    best = client.get(client.best().id)
    row = next(row for row in counted if row["id"] == best.id)
    assert (float(row["fitness"]), row["parents"].split()) == (best.fitness, best.parents)
    assert row["lineage"] == best.origin.lineage
    assert (json.loads(row["structure"]), json.loads(row["metrics"])) == (best.structure, {"note": "=2+2;é"})
    assert "submit" in [row["purpose"] for row in rows if row["id"] == submitted.id]
    assert not any(cell.startswith("=") or ";" in cell for row in rows for cell in row.values())

    failed = [row for row in counted if row["outcome"] == "failed"]
    (cause,) = ask("failures", *one)["causes"]
    assert (cause["count"], cause["peers"]) == (len(failed), {"1": len(failed)}) and failed[0]["fitness"] == ""
    assert str(cause["structure"]["x"]) in cause["error"] and "raise OSError" in cause["traceback"]
    assert "\x1b" not in evoring("failures", *one).stdout

    ask("history", *one, "--out", tmp_path / "all.parquet")
    table = polars.read_parquet(tmp_path / "all.parquet")
    assert table["id"].to_list() == [row["id"] for row in rows] and table["fitness"].max() == best.fitness
    assert "never replaces" in refusal("history", *one, "--out", tmp_path / "all.csv")
    assert ".parquet" in refusal("history", *one, "--out", tmp_path / "all.xlsx")

    until(lambda: all(copies(ring, ring.ids).values()), "a second copy of each file", 15)
    for peer in (2, 0, 1):
        ring.processes[peer].terminate()
        ring.processes[peer].wait()
        if peer == 2:
            assert gathered(tmp_path / "some.csv", *one) == (
                rows,
                {**told, "path": ANY, "notes": ["could not read peer 2"]},
            )
    disks, before = [ring.run_file, "--data", *map(ring.data, ring.ids)], contents(ring.data(1))
    assert gathered(tmp_path / "stopped.csv", *disks)[0] == rows
    assert ask("failures", *disks) == {"causes": [cause], "unreachable": [], "uncounted": 0}
    assert contents(ring.data(1)) == before


def test_a_drained_peer_leaves_its_rows_behind_and_a_wiped_one_gets_its_own_back(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 4)
    ring.start()
    ring.await_evaluations(3, 20)
    ring.anyone.drain(3)
    assert ring.processes[3].wait(60) == 0
    left = [ring.run_file, "--at", ring.http[0]]
    rows, told = gathered(tmp_path / "drained.csv", *left)
    numbers = [int(row["number"]) for row in without_checks(rows) if row["peer"] == "3"]
    assert len(numbers) >= 20 and numbers == list(range(1, len(numbers) + 1)) and told["notes"] == []

    assert all(has_two for name, has_two in copies(ring, (0, 1, 2)).items() if name.startswith("3-"))
    made = ring.evaluations(1)
    until(lambda: any(rows_of(1, ring.data(peer)) >= made for peer in (0, 2)), "a copy", 15)
    ring.kill(1)
    shutil.rmtree(ring.data(1))
    ring.boot(1)
    ring.await_voting(1)
    ring.await_evaluations(1, 20)
    ring.anyone.stop()
    ring.await_finish(0, 1, 2)
    until(lambda: all(copies(ring, (0, 1, 2)).values()), "two copies again", 45)
    rows = without_checks(gathered(tmp_path / "wiped.csv", ring.run_file, "--at", ring.http[1])[0])
    assert [int(row["number"]) for row in rows if row["peer"] == "1"][:made] == list(range(1, made + 1))
    assert [int(row["number"]) for row in rows if row["peer"] == "3"] == numbers


def test_reevaluating_ranks_the_leaders_anew_and_changes_nothing_in_the_archive(tmp_path, launch):
    search = search_of(tmp_path, "Noisy", "evaluations = 300", 'noisy = true\ndirection = "minimize"')
    launch("run", search, "--peers", 1, dir=(folder := tmp_path / "run")).wait()
    top, before = ask("top", "-k", 20, "--dir", folder)["candidates"], contents(folder)
    ranking = ask("reevaluate", "--dir", folder, "--evaluations", 2000, "--workers", 2)["reevaluated"]
    repeats, rounds = [each["repeats"] for each in ranking], math.ceil(math.log2(len(ranking)))
    assert repeats[0] == 300 and repeats[1] > 0.9 * 1700 / rounds and repeats[-1] < 20  # the field's size varies
    archived = {each["archived_rank"]: (each["id"], each["archived_fitness"]) for each in ranking}
    assert [archived[rank] for rank in range(1, 21)] == [(each["id"], each["fitness"]) for each in top]
    winner, true = ranking[0], [abs(each["structure"]["x"] - 5) for each in ranking]
    assert abs(winner["mean"] - true[0]) < 5 * winner["standard_error"] and true[0] < min(true) + 0.2
    assert winner["mean"] > top[0]["fitness"] + 0.3, "the archived best is a lucky draw"

    assert "fresh repeats" in evoring("export", "--dir", folder, "--out", tmp_path / "plain").stdout
    manifest = ask("export", "--dir", folder, "--out", tmp_path / "out", "--reevaluations", 40)
    assert [each["id"] for each in manifest["candidates"]] == [each["id"] for each in top[:5]]
    assert (tmp_path / "out/reevaluated/weights.bin").read_text() == repr(manifest["reevaluated"][0]["structure"]["x"])
    assert contents(folder) == before


def test_a_drain_does_not_call_a_peer_gone_while_it_still_hands_its_history_over(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 4)
    ring.start()
    until(lambda: all(rows_of(peer, ring.data(peer)) for peer in ring.ids), "history on every disk")
    made = rows_of(0, ring.data(0))
    blocked = [ring.data(peer) / HISTORY for peer in (1, 2, 3)]
    for folder in blocked:
        folder.rename(folder.with_suffix(".aside"))
        folder.touch()
    with ThreadPoolExecutor() as threads:
        drain = threads.submit(ask, "drain", *ring.at, 0, "--until-left")
        until(lambda: 0 in ring.clients[1].status().leaving, "the peer to begin leaving")
        assert not wait([drain], 2.5).done and not ring.events(0, "left")
        for folder in blocked:
            folder.unlink()
            folder.with_suffix(".aside").rename(folder)
        assert drain.result() == {"left": [0]}
    assert sorted(rows_of(0, ring.data(peer)) for peer in (1, 2, 3))[1] >= made
    assert ring.processes[0].wait(5) == 0
