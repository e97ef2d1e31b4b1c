"""Makes a run out of a search."""

import secrets

from msgspec.structs import replace

from evoring.model import limits
from evoring.model.errors import InvalidInput
from evoring.model.files import function_islands
from evoring.model.search import RUN_FORMAT, ArchiveSettings, IslandSettings, Run, Search
from evoring.web.tls import certificate_for

LEADERS_NUMBERS, FEWEST_LEADERS, MOST_LEADERS = 500_000, 8, 64


def create_run(search: Search, peers: int | None, identity: dict[str, str]) -> Run:
    """Bind a search to a fresh id and fresh keys. Without `peers` it has no roster, and every peer joins."""
    if peers is not None and not 1 <= peers <= limits.PEERS:
        raise InvalidInput(f"a ring has 1 to {limits.PEERS} peers, not {peers}")
    run_id, secret = secrets.token_hex(16), secrets.token_hex(32)
    run = Run(
        **{name: getattr(search, name) for name in Search.__struct_fields__},
        format_at_init=RUN_FORMAT,
        run_id=run_id,
        peers=peers or 0,
        secret=secret,
        api_token=secrets.token_hex(32),
        certificate=certificate_for(secret, run_id),
        identity=identity,
    )
    return sized_for_arrays(run).with_founders()


def sized_for_arrays(run: Run) -> Run:
    """While a search improves, most results would be among a thousand leaders, and each would store its large arrays.

    So what is still at its default becomes smaller. See journal/arrays.md.
    """
    if not (numbers := int(run.identity.get(limits.LARGE_ARRAYS, 0))):
        return run
    size, usual = min(max(LEADERS_NUMBERS // numbers, FEWEST_LEADERS), MOST_LEADERS), function_islands(run.problem)
    wanted = {"count": 1, "founders": FEWEST_LEADERS, "parents": 2}
    wanted |= {} if run.problem.objectives or run.problem.niches else {"population": size}
    defaults = IslandSettings(**usual)
    changed = {name: value for name, value in wanted.items() if getattr(run.islands, name) == getattr(defaults, name)}
    archive = replace(run.archive, size=size) if run.archive.size == ArchiveSettings().size else run.archive
    return replace(run, islands=replace(run.islands, **changed), archive=archive)
