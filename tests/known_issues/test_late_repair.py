"""Two cases in which an acknowledged entry may not be copied again within the 30 s of P1."""

from evoring.host.bundles import shelf
from tests.host.fixtures.bundles import WEIGHTS, kept, store
from tests.host.support import on_uvloop
from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.submits import ISLANDS, QUICK
from tests.peer.fixtures.unmeasured_links import answers_in_turn, share_one_uplink
from tests.peer.watched import calm


@known("only the peers of a machine measure together, if their zone and rack have over 32")
def test_33_machines_do_not_each_count_on_all_of_the_uplink_that_they_share(monkeypatch):
    """Each of those that are asked needs two fifths of it."""
    share_one_uplink(monkeypatch)
    answers = answers_in_turn(calm(33, ISLANDS, workload=QUICK, warm_up=0, duration_s=25), 4, 40_000_000, asked=4)
    assert answers[0]
    demand(sum(answers) <= 3, answers)


@known("a bundle's content, its name and its row are each synced after the one before")
@on_uvloop
async def test_a_bundle_leaves_one_of_the_two_syncs_for_its_row(tmp_path, monkeypatch):
    def sync(path, plain=shelf.sync):
        synced.append(path)
        plain(path)

    async with store(tmp_path / "a") as one, store(tmp_path / "b") as other:
        first, second, synced = await kept(one, WEIGHTS[:100]), await kept(one, WEIGHTS[:101]), []
        assert await other.fetch(first, one.address, lambda _: None, lambda: None)  # which also syncs the new folder
        monkeypatch.setattr(shelf, "sync", sync)
        assert await other.fetch(second, one.address, lambda _: None, lambda: None) and synced
        demand(len(synced) == 1, synced)
