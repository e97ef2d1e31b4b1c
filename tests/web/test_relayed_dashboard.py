"""A process that takes the port of an open dashboard gets nothing that reads the ring."""

import contextlib
import time

import pytest
from playwright.sync_api import expect

from evoring.client import dashboard_link
from evoring.launch.addresses import reserve
from evoring.web.access import signature, viewing_key
from tests.web.browser import needs_chromium
from tests.web.fakes import FakeApi, serving
from tests.web.fixtures.dashboard import browser, page, visit  # noqa: F401
from tests.web.fixtures.relayed_dashboard import (
    live,  # noqa: F401
    relay,
)

# ruff: noqa: F811

pytestmark = needs_chromium


def test_a_relay_to_another_peer_is_asked_only_for_proofs_and_the_page_goes_on_when_its_peer_is_back(page, live):
    with contextlib.ExitStack() as held:
        port = reserve("127.0.0.1", 0, held)
        with serving(FakeApi(peers=3), live.run, port) as stopped:
            visit(page, stopped)
        expect(page.locator("#offline")).to_contain_text("no connection")
        with relay(live, port) as (_, heard):
            expect(page.locator("#offline")).to_contain_text("the answers of another peer")
        assert {path.partition("?")[0] for path, _ in heard} == {"/v1/proof"}
        assert viewing_key(live.run.api_token) not in str(heard)
        with serving(FakeApi(peers=3), live.run, port):
            expect(page.locator("#state")).to_contain_text("running")
            expect(page).to_have_url(dashboard_link(live.run, stopped.address))
            assert page.reload().status == 200


def test_the_page_works_through_a_tunnel_and_what_it_sends_there_reads_nothing_else(page, live):
    with relay(live) as (address, heard), serving(FakeApi(peers=3), live.run) as other:
        page.goto(dashboard_link(live.run, live.address).replace(live.address, address))
        expect(page.locator("#top tbody tr").first).to_contain_text("0.38")
        requests = [each for each in heard if each[0].startswith("/v1/")]
        assert viewing_key(live.run.api_token) not in str(requests)
        headers = [headers for path, headers in requests if path == "/v1/overview"][-1]
        assert live.ask("GET", "/v1/overview", headers=headers)[0] == 200
        assert live.ask("GET", "/v1/best", headers=headers)[0] == 401
        assert other.ask("GET", "/v1/overview", headers=headers)[0] == 401


@pytest.mark.parametrize(
    ("method", "path", "age_s", "status"),
    [("GET", "/v1/best", 0, 200), ("GET", "/v1/best", 100, 401), ("POST", "/v1/stop", 0, 403)],
)
def test_a_signature_only_reads_and_not_for_long(live, method, path, age_s, status):
    at = f"{time.time() - age_s:.0f}"
    signed = signature(viewing_key(live.run.api_token).encode(), live.address, at, path)
    assert live.ask(method, path, headers={"Authorization": f"Signed {at} {signed}"})[0] == status


@pytest.mark.parametrize("shown", ["", " ", "x y", "1 \xff", "9" * 5000 + " 0"], ids=range(5))
def test_a_signature_that_is_none_is_refused(live, shown):
    assert live.ask("GET", "/v1/best", headers={"Authorization": f"Signed {shown}"})[0] == 401
