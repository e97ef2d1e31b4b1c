"""A backup knows segments of the history by their names, so it copies the same rows again under another."""

from evoring.evaluate.protocol import Scored
from evoring.evaluate.replies import spooled
from evoring.host.history.unsaved import lacking_rows
from evoring.model.candidate import Origin, Result
from evoring.model.gaps import Count
from evoring.model.record import seal
from evoring.peer.orders import Evaluate, Evaluated
from tests.host.test_history import session
from tests.host.test_history_from_the_spool import SESSION, id_of
from tests.known_issues.verdict import demand, known


@known("the resume's first segment takes the name that the backup has given to the spool's rows")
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
    demand((in_the_resume := name_of_the_spools_rows()) == in_the_backup, (in_the_backup, in_the_resume))
