"""Makes a run out of a search."""

import secrets

from evoring.model import limits
from evoring.model.errors import InvalidInput
from evoring.model.search import RUN_FORMAT, Run, Search
from evoring.web.tls import certificate_for


def create_run(search: Search, peers: int | None, identity: dict[str, str]) -> Run:
    """Bind a search to a fresh id and fresh keys. Without `peers` it has no roster, and every peer joins."""
    if peers is not None and not 1 <= peers <= limits.PEERS:
        raise InvalidInput(f"a ring has 1 to {limits.PEERS} peers, not {peers}")
    run_id, secret = secrets.token_hex(16), secrets.token_hex(32)
    return Run(
        **{name: getattr(search, name) for name in Search.__struct_fields__},
        format_at_init=RUN_FORMAT,
        run_id=run_id,
        peers=peers or 0,
        secret=secret,
        api_token=secrets.token_hex(32),
        certificate=certificate_for(secret, run_id),
        identity=identity,
    ).with_founders()
