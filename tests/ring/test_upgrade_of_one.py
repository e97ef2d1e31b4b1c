"""A machine that is upgraded alone is told so while the ring's release can still open its folder."""

from dataclasses import replace

import pytest

from tests.ring.harness import Ring, contents, evoring, until, write_search


@pytest.mark.parametrize("knows_the_others", [True, False])
def test_a_folder_is_not_converted_while_only_the_last_release_answers(tmp_path, release, held, knows_the_others):
    held.callback((ring := Ring(tmp_path, write_search(tmp_path), 2, env=(old := release("84282b87")))).close)
    ring.boot(0, 1, env=old)
    evoring("start", *ring.at, "--wait", 60, env=old)
    until(lambda: ring.events(0, "restart") and ring.events(1, "restart"), "both peers")
    ring.processes[0].terminate()
    assert ring.processes[0].wait(30) == 0
    before, command = contents(ring.data(0)), ring.command(0)
    options = (*command.options, *("--last-seen", ring.listen[1]) * knows_the_others)  # as a launcher gives them

    assert ring.spawn(replace(command, join=(), options=options), "upgraded").wait(60) == 2
    assert "Stop every peer before you upgrade any" in (tmp_path / "upgraded.log").read_text()
    assert contents(ring.data(0)) == before
    ring.boot(0, env=old)
    until(lambda: len(ring.events(0, "voting")) > 1, "the old release to go on")
