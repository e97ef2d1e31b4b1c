"""If the sample of any old folder scores differently, no folder's scores are kept."""

import asyncio

import pytest

from evoring.results.fork.part import Part
from evoring.results.fork.scoring import Scoring
from tests.peer.fixtures.imports import follow, fork, hide, obstacles
from tests.peer.watched import events, watch


@pytest.fixture
def only_folder_2_shows_it(monkeypatch):
    """The fitness has changed, but not for the samples of the other folders."""
    probes, score, unchanged = Part.probes, Scoring.score, []

    def probes_of(part, snapshot):
        found = probes(part, snapshot)
        unchanged.extend(probe[0] for probe in found if part.id != 2)
        return found

    async def scored(scoring, old, is_probe=False):
        return old[0] if any(old[0] is each for each in unchanged) else await score(scoring, old, is_probe)

    monkeypatch.setattr(Part, "probes", probes_of)
    monkeypatch.setattr(Scoring, "score", scored)


@pytest.mark.parametrize("peers", [1, 3])
def test_one_sample_has_every_folder_scored_again(only_folder_2_shows_it, peers):
    run = watch(fork(peers, 3, fitness="undeclared"))
    assert [each.fields["kept"] for each in events(run, "import_read")] == [0, 0, 0]


def test_status_says_so_if_that_folder_comes_after_scores_were_kept(only_folder_2_shows_it, monkeypatch):
    async def script(stage, machines):
        await asyncio.sleep(15)
        assert "mixed_scores" not in await obstacles(machines[0])
        hidden.clear()
        await asyncio.sleep(25)
        remedy = (await obstacles(machines[0]))["mixed_scores"].remedy
        assert remedy.index("import end") < remedy.index("--rescore")

    hide(monkeypatch, hidden := {(0, 2), (1, 2)})
    follow(fork(2, 3, fitness="undeclared", duration_s=50), script)
