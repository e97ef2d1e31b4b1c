"""Any process may take the port of a peer that has stopped."""

import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from playwright.sync_api import Error

from evoring.client import dashboard_link
from evoring.web.access import viewing_key
from tests.known_issues.verdict import demand, known
from tests.web.browser import needs_chromium
from tests.web.fakes import make_run
from tests.web.fixtures.relayed_dashboard import live, relay  # noqa: F401


@needs_chromium
@known("a link to a loopback port is plain HTTP, and has the key in it")
def test_opening_the_link_gives_no_key_to_another_process_on_its_port(page, live):  # noqa: F811
    with relay(live) as (address, heard), suppress(Error):
        page.goto(dashboard_link(live.run, address))
    demand(viewing_key(live.run.api_token) not in str(heard), heard)


@needs_chromium
@known("whoever has the port serves the page, and its script reads the whole link")
def test_nor_does_it_if_that_process_serves_a_page_of_its_own(page):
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
    demand(viewing_key(run.api_token) not in str(heard), heard)
