"""Every evaluation that a resume takes from the spool has exactly one row."""

import random

from evoring.evaluate.protocol import Raised, Scored
from evoring.evaluate.workers.replies import spooled
from evoring.host.history.unsaved import lacking_rows
from evoring.model.candidate import Origin, Result
from evoring.model.gaps import Count
from evoring.model.record import Subject, Traits, seal
from evoring.peer.orders import Evaluate, Evaluated
from tests.host.fixtures.history import read, session

SESSION = 7


def id_of(job):
    return random.Random(job).randbytes(16)


def test_only_the_lacking_rows_are_added_however_often_the_peer_starts(tmp_path):
    def take(log):
        for place, job in enumerate((1, 2, 4), 1):
            output = Evaluated(job, [float(job)], [5.0], [0.25], {}, {})
            log.add(Evaluate.one(job, id_of(job), b"%d" % job), output, place, SESSION, place)

    def loser(job):
        subject = Subject(b"%d" % job, (id_of(1),), "line", 5.0)
        return Scored(job, None, 0.25, is_loser=True, id=id_of(job), fitness=float(job), subject=subject)

    failure = Raised(5, "ValueError", "", 0.5, id=id_of(5), subject=Subject(b"5", (), "", 6.0))
    made = list(map(spooled, (loser(3), loser(4), failure)))
    session(tmp_path, take)
    for _ in range(2):
        session(tmp_path, lambda log: log.add_unsaved(0, Count(2, SESSION, 2), made))
    rows, _ = read([tmp_path], {0: 5})
    assert [(row.place, row.structure) for row in rows] == [(1, 1), (2, 2), (3, 4), (4, 3), (5, 5)]
    assert (rows[3].fitness, rows[3].parents, rows[3].lineage) == (3.0, (id_of(1).hex(),), "line")
    assert (rows[4].outcome, rows[4].error, rows[4].time) == ("failed", "ValueError", 6.0)


def test_a_row_from_an_earlier_releases_spool_has_the_time_and_the_metrics_of_its_record(tmp_path):
    result, origin = Result(2.0, metrics={"loss": 0.5}), Origin(0, 1000.25, "code")
    record = seal(id_of(2), b"2", (id_of(1),), result, origin, Traits((2.0, 3.0), (4,)))
    made = [spooled(Scored(2, record, 0.25))]
    session(tmp_path, lambda log: log.add_unsaved(0, Count(0, SESSION, 0), made))
    (row,), _ = read([tmp_path], {0: 1})
    assert (row.time, row.cost_s, row.metrics) == (1000.0, 0.25, {"loss": 0.5})
    assert (row.fitness, row.objectives, row.niche) == (2.0, (2.0, 3.0), (4,))


def test_a_backup_and_a_resume_that_has_begun_a_segment_give_the_rows_one_name(tmp_path):
    def write(job, of):
        output = Evaluated(job, [1.0], [5.0], [0.25], {}, {})
        session(tmp_path, lambda log: log.add(Evaluate.one(job, id_of(job), b"1"), output, job, of, 1))

    made = [spooled(Scored(2, seal(id_of(2), b"2", (), Result(2.0), Origin(0, 1000.25, "code")), 0.25))]
    write(1, SESSION)
    history = next(tmp_path.rglob("*.rows")).parent
    in_the_backup = lacking_rows(history, 0, Count(1, SESSION, 1), made)
    write(3, SESSION + 1)
    assert in_the_backup and lacking_rows(history, 0, Count(1, SESSION, 1), made) == in_the_backup


def test_a_backup_and_a_resume_with_an_earlier_clock_give_the_spools_rows_one_name(tmp_path, monkeypatch):
    def write(job, of, clock_s):
        output = Evaluated(job, [1.0], [clock_s], [0.25], {}, {})
        with monkeypatch.context() as patch:
            patch.setattr("time.time", lambda: clock_s)
            session(tmp_path, lambda log: log.add(Evaluate.one(job, id_of(job), b"1"), output, job, of, 1))

    def name_of_the_spools_rows():
        (name,) = lacking_rows(next(tmp_path.rglob("*.rows")).parent, 0, Count(1, SESSION, 1), made)
        return name

    made = [spooled(Scored(2, seal(id_of(2), b"2", (), Result(2.0), Origin(0, 1000.25, "code")), 0.25))]
    write(1, SESSION, 1001.0)
    in_the_backup = name_of_the_spools_rows()
    write(3, SESSION + 1, 900.0)
    assert (in_the_resume := name_of_the_spools_rows()) == in_the_backup, (in_the_backup, in_the_resume)
