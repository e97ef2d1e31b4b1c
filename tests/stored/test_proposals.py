import contextlib
import sqlite3
from typing import Any

import msgspec
import pytest
from msgspec.structs import replace

from evoring.host.folder import DATABASE
from evoring.host.stopped import untouched
from evoring.model.files import load_run
from evoring.peer.consensus.run_state import RunState
from evoring.peer.membership.config import Config
from evoring.peer.membership.totals import Account, FormerTotals, Totals
from evoring.peer.storage import meta


@pytest.mark.parametrize("format", [2, 3])
def test_a_proposal_that_was_accepted_before_an_upgrade_still_gives_its_config(sample, format):
    database = min(sample(format).glob(f"*/{DATABASE}"))
    with contextlib.closing(sqlite3.connect(database)) as connection, connection:
        run_state, proposed = (meta.get(connection, key, list[Any]) for key in ("register", "config"))
        removed, *proposed[0] = proposed[0]
        proposed[2] += 1  # the epoch
        run_state[0][2:] = [7, 1], [[7, 1], proposed]
        meta.put(connection, "register", run_state)
    with untouched(database, load_run(database.parents[1] / "run.toml")) as connection:
        config, run_state = meta.get(connection, "config", Config), meta.get(connection, "register", RunState)
    assert run_state.agreement.accepted.number == (7, 1)
    assert removed[0] in config.by_id
    assert run_state.agreement.accepted.difference.applied_to(config) == msgspec.convert(proposed, Config)


def test_a_config_with_a_former_member_keeps_the_digest_by_which_its_agreement_names_it():
    config = replace(Config.of_roster(1), epoch=2, former=FormerTotals(((1, Account(Totals(7))),)))
    assert config.version == (2, 1492690894)  # as 0.3.0 computes it
