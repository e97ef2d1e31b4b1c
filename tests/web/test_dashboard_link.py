"""Any process may take the port of a peer that has stopped."""

import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from playwright.sync_api import Error

from evoring.client import dashboard_link
from evoring.launch.addresses import reserve
from evoring.web.access import viewing_key
from tests.web.browser import needs_chromium
from tests.web.fakes import FakeApi, make_run, serving
from tests.web.fixtures.dashboard import browser, page  # noqa: F401
from tests.web.fixtures.relayed_dashboard import live, relay  # noqa: F401


@needs_chromium
def test_opening_the_link_gives_no_key_to_another_process_on_its_port(page, live):  # noqa: F811
    with relay(live) as (address, heard), suppress(Error):
        page.goto(dashboard_link(live.run, address))
    assert viewing_key(live.run.api_token) not in str(heard), heard


@needs_chromium
def test_nor_does_it_if_that_process_serves_a_page_of_its_own(page):  # noqa: F811
    heard, run = [], make_run(3)

    class Other(BaseHTTPRequestHandler):
        def do_GET(self):
            heard.append(self.path)
            self.send_response_only(200)
            self.send_header("Content-Type", "text/html")
            self.end_headers()
            self.wfile.write(b"<script>told = fetch('/' + encodeURIComponent(location.href)).then(() => 1)</script>")

    with ThreadingHTTPServer(("127.0.0.1", 0), Other) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with suppress(Error):
            page.goto(dashboard_link(run, f"127.0.0.1:{server.server_port}"))
            page.evaluate("told")
        server.shutdown()
    assert viewing_key(run.api_token) not in str(heard), heard


def test_a_links_key_opens_nothing_but_the_process_that_gave_it(live, held):  # noqa: F811
    def answers(served):
        bearer = {"Authorization": f"Bearer {key}"}
        asked = (f"/?key={key}", {}), ("/v1/keys", bearer), ("/v1/best", bearer)
        return [served.ask("GET", path, headers=headers)[0] for path, headers in asked]

    with serving(FakeApi(peers=3), live.run, port := reserve("127.0.0.1", 0, held)) as first:
        key = dashboard_link(live.run, first.address).partition("key=")[2]
        assert answers(first) == [200, 200, 401]
        assert answers(live) == [401] * 3
    with serving(FakeApi(peers=3), live.run, port) as restarted:
        assert answers(restarted) == [401] * 3
        key = "f" * 12 + key[12:]
        assert answers(restarted) == [401] * 3
