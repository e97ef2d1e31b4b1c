"""Any process may take the port of a peer that has stopped."""

from contextlib import suppress

from playwright.sync_api import Error

from evoring.client import dashboard_link
from evoring.web.access import viewing_key
from tests.known_issues.verdict import demand, known
from tests.web.browser import needs_chromium
from tests.web.test_relayed_dashboard import live, relay  # noqa: F401


@needs_chromium
@known("a link to a loopback port is plain HTTP, and has the key in it")
def test_opening_the_link_gives_no_key_to_another_process_on_its_port(page, live):  # noqa: F811
    with relay(live) as (address, heard), suppress(Error):
        page.goto(dashboard_link(live.run, address))
    demand(viewing_key(live.run.api_token) not in str(heard), heard)
