import re
from collections import Counter
from random import Random
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from evoring.host import footprint
from evoring.launch.creation import create_run
from evoring.model.errors import InvalidInput
from evoring.model.search import ArchiveSettings, IslandSettings, Reference, Search, StopRules, configured
from evoring.peer.archive.budget import Budget
from evoring.peer.membership.config import Config
from evoring.pitch import PitchProblem

GB = 10**9
HEAVY = replace(
    create_run(Search(), 10, {}), candidate_bytes=2_000_000, evaluator_bytes=20_000_000
)  # 1.6 GB of islands


@pytest.fixture
def room(tmp_path, monkeypatch):
    def check(peers, disk_gb=1000, memory_gb=1000, run=HEAVY):
        monkeypatch.setattr(footprint, "allowed_memory", lambda: (memory_gb * GB, "its cgroup allows"))
        monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=disk_gb * GB))
        return footprint.check_room(run, [tmp_path / "ring" / f"peer-{peer}" for peer in range(peers)], 1)

    return check


def test_the_peers_of_one_machine_add_up(room):
    assert room(1, disk_gb=20, memory_gb=5) == []
    assert "may run out" in room(2, disk_gb=20)[0]
    with pytest.raises(InvalidInput, match=r"4 peers need 26 GB to .* of disk, and .* has 20 GB free"):
        room(4, disk_gb=20)
    with pytest.raises(InvalidInput, match=r"of memory, and its cgroup allows 5\.0 GB"):
        room(4, memory_gb=5, run=replace(HEAVY, candidate_bytes=200_000, islands=IslandSettings(population=2000)))
    assert room(4, memory_gb=5) == []  # bundles take no memory


def test_a_peer_that_has_files_is_credited_with_them_and_never_refused(room, tmp_path):
    (folder := tmp_path / "ring" / "peer-0").mkdir(parents=True)
    assert len(room(1, disk_gb=0, memory_gb=0)) == 2
    with (folder / "peer.db").open("wb") as file:
        file.truncate(16 * GB)  # sparse
    assert room(1, disk_gb=2) == []


def test_a_short_run_and_a_run_of_unknown_size_are_not_refused(room):
    assert room(4, 20, 5, replace(HEAVY, stop=StopRules(evaluations=100))) == []
    assert room(4, 0, 0, replace(HEAVY, candidate_bytes=0)) == []


def test_niches_alone_bring_no_warning_that_the_leaders_do_not_fit():
    run = replace(HEAVY, candidate_bytes=200, problem=replace(HEAVY.problem, niches=(4,)))
    assert "will fit" not in footprint.describe(run, 1)


def test_the_budget_that_is_advised_holds_every_leader():
    advised = footprint.describe(HEAVY, 1).rpartition("archive.disk_mb = ")[2].split()[0]
    for disk_mb, fits in ((int(advised), True), (0.95 * int(advised), False)):
        assert (
            "will fit" not in footprint.describe(replace(HEAVY, archive=ArchiveSettings(disk_mb=disk_mb)), 1)
        ) == fits


@pytest.mark.parametrize("peers", [3, 12, 15, 40, 600])
def test_the_advice_holds_for_the_segments_of_a_ring_that_has_grown(peers):
    run = replace(HEAVY, peers=peers, archive=ArchiveSettings(disk_mb=1))
    advised = int(footprint.describe(run, 1).rpartition("archive.disk_mb = ")[2].split()[0])
    config = Config((), 0).joined((None, seat, seat) for seat in range(peers))
    for seed in range(20):
        ids = Random(seed).randbytes(16 * run.archive.size)
        fullest = max(Counter(config.span_of(ids[at : at + 16]) for at in range(0, len(ids), 16)).values())
        assert fullest * run.candidate_bytes <= Budget(ArchiveSettings(disk_mb=advised), peers).leader_bytes


@pytest.mark.parametrize("size", [300_000, 16 * 2**20, GB, 20 * GB])
@pytest.mark.parametrize("peers", [1, 4, 600])
def test_fitted_defaults_bound_the_islands_and_leave_room_for_submits(size, peers):
    run = replace(HEAVY, candidate_bytes=size, peers=peers)
    fitted = configured(run, footprint.fitted(run, ()))
    assert 4 <= fitted.islands.count * fitted.islands.population <= max(4, GB / size)
    budget = Budget(fitted.archive, peers)
    assert budget.for_submits(size) >= 4 * size and budget.leaders_that_fit(size) >= 5


def test_the_archive_gets_more_disk_only_if_too_few_results_would_fit():
    assert "archive.disk_mb" not in footprint.fitted(HEAVY, ())
    assert footprint.fitted(replace(HEAVY, candidate_bytes=10_000_000), ())["archive.disk_mb"] == 360
    footprint.with_fitted(replace(HEAVY, candidate_bytes=10_000_000), (), (told := []).append)
    assert "archive.disk_mb = 360" in told[0]


def test_neither_small_candidates_nor_chosen_settings_are_fitted():
    assert footprint.fitted(replace(HEAVY, candidate_bytes=200_000), ()) == {}
    changes = footprint.fitted(replace(HEAVY, candidate_bytes=GB), {"islands.population", "archive.disk_mb"})
    assert changes.keys() == {"islands.count", "archive.size"}


def test_the_disk_that_is_advised_holds_the_bests_of_dead_lineages(monkeypatch):
    def most(population):
        return footprint.disk_need(replace(HEAVY, islands=IslandSettings(count=1, population=population)), 1).most

    with_them, each = most(4), most(101) - most(100)
    monkeypatch.setattr(footprint, "LINEAGES", 0)
    assert with_them - most(4) == pytest.approx(16 * each)  # however small the islands are


def test_the_disk_that_is_advised_holds_the_known_ids_of_a_long_search():
    def most(evaluations):
        return footprint.disk_need(replace(HEAVY, stop=StopRules(evaluations=evaluations)), 1).most

    assert most(10**9) == most(10**8) > most(10**5) + 150e6  # as measured with 16 million


def test_75_wide_peers_keep_three_weeks_of_history_or_say_how_long_they_will(room, monkeypatch, tmp_path):
    structure = msgspec.json.encode(PitchProblem().random(Random(1))).decode()
    run = replace(HEAVY, peers=75, candidate_bytes=25_000, reference=Reference(seconds=0.9, structure=structure))
    assert 75 * footprint.history_bytes(run, 8)[0] > 2 * 1.2e9 * 124  # two copies, at the bytes of a pitch row
    assert re.search(r"or 2\d days at the trial's speed. That takes 4.4 GB more", footprint.describe(run, 8))
    assert "history" not in footprint.describe(replace(run, stop=StopRules(evaluations=1_200_000_000)), 8)
    assert room(1, disk_gb=20, run=run) == footprint.check_room(run, [tmp_path / "peer"], 8) == []
    room(1, disk_gb=11, run=run)
    assert re.search(r"has 11 GB free, so .* or 5 days", *footprint.check_room(run, [tmp_path / "peer"], 8))
