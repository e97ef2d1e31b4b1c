"""A folder that one peer has read is not read again by another, after the first has said that it may go."""

import pytest
from msgspec.structs import replace

from tests.peer.fixtures.imports import fork
from tests.peer.watched import events, watch


@pytest.mark.parametrize("seed", range(1, 7))
def test_each_folder_is_imported_once_though_rows_travel_faster_than_the_run_state(seed):
    run = watch(replace(fork(2, 7, duration_s=10), seed=seed))
    assert sorted(int(each.fields["folder"]) for each in events(run, "importing")) == list(range(7))
