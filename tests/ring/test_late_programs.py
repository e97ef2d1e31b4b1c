"""A noisy run that `init` did not isolate, since its problem starts its first program later."""

from tests.ring.fixtures.noisy_project import ALONE, search_in
from tests.ring.harness import evoring, until


def test_it_is_held_until_its_user_has_chosen(tmp_path, launch):
    project, where, ring = tmp_path / "project", tmp_path / "where", tmp_path / "ring"
    work = f'next(self.calls) == 150 and os.system("pwd -P > {where}")'
    process = (run := launch("run", search_in(project, work, 190), *ALONE, dir=ring)).process
    until(lambda: process.poll() is not None, "the end")
    assert where.exists() and process.returncode == 2, run.output
    assert "has started a program" in run.output and "`isolated = false`" in run.output
    where.unlink()
    evoring("run", search_in(project, work, 400, "isolated = false"), *ALONE, "--dir", ring)
    assert where.read_text().strip() == str(project.resolve())
