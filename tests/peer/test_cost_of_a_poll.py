"""A poll that looked at every leader here would stop the loop of a peer with a large leaderboard."""

from evoring.model.search import ArchiveSettings
from evoring.peer.archive import promotion
from evoring.peer.archive.index import Index
from evoring.peer.archive.poll import LeaderPoll
from evoring.peer.archive.store import ArchiveStore
from evoring.proving.faults import Kill
from tests.peer.watched import calm, events, watch

MANY = ArchiveSettings(size=10_000, disk_mb=1000)


def test_a_peer_looks_only_at_the_leaders_that_have_changed(monkeypatch):
    on_poll, is_news, looks, shares = LeaderPoll._on_poll, Index.is_news, [], []

    def note_poll(polls, query, sender):
        looks.clear()
        findings = on_poll(polls, query, sender)
        if findings.agreed and len(polls._archive.ranking) > 150:
            shares.append(len(looks) / len(polls._archive.ranking))
        return findings

    monkeypatch.setattr(Index, "is_news", lambda index, label: looks.append(label) or is_news(index, label))
    monkeypatch.setattr(LeaderPoll, "_on_poll", note_poll)
    watch(calm(3, archive=MANY, duration_s=30, settle_s=1))
    assert len(shares) > 10 and sorted(shares)[len(shares) // 2] < 0.5


def test_its_answer_is_that_of_a_look_at_all_of_them(monkeypatch):
    on_poll, compared = LeaderPoll._on_poll, []

    def compare(polls, query, sender):
        findings, index, archive = on_poll(polls, query, sender), polls._index, polls._archive
        if findings.agreed:
            bits = "".join("01"[not archive.lacks(label)] for label in index.ranking)
            news = filter(index.is_news, archive.settled_from(findings.floor.rank))
            assert int.from_bytes(findings.held) == int(bits or "0", 2)
            assert [entry[:2] for entry in findings.entries] == [label[:2] for label in news][-query.most :]
            compared.append(findings)
        return findings

    monkeypatch.setattr(LeaderPoll, "_on_poll", compare)
    faults = Kill(at_s=4, for_s=2, victims=(1,), disk="empty"), Kill(at_s=8, for_s=2, victims=(2,))
    watch(calm(5, archive=ArchiveSettings(size=20), faults=faults, duration_s=14, settle_s=5))
    assert any(each.entries for each in compared) and any(each.held for each in compared)


def test_the_finish_neither_polls_after_each_batch_nor_ranks_a_leader_anew(monkeypatch):
    refresh, forget, polls, forgotten = LeaderPoll.refresh, ArchiveStore._forget, [], []
    monkeypatch.setattr(promotion, "BATCH_BYTES", 1)
    monkeypatch.setattr(LeaderPoll, "refresh", lambda poll: polls.append(poll) or refresh(poll))
    monkeypatch.setattr(ArchiveStore, "_forget", lambda store, label: forgotten.append(label) or forget(store, label))
    run = watch(calm(3, archive=MANY, duration_s=15, settle_s=1))
    done_s = events(run, "done")[-1].time
    batches = sum(event.time > done_s for event in events(run, "archived"))
    assert batches > 100 and len(polls) < batches / 4 and len(forgotten) < batches / 4
