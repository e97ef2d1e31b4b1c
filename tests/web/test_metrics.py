import re
import shutil
import subprocess
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

needs_promtool = pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")
ALERTS = Path(__file__).parents[2] / "deploy" / "alerts.yml"


def scrape(client):
    samples = (sample for family in text_string_to_metric_families(client.metrics()) for sample in family.samples)
    return {(each.name, *(value for key, value in each.labels.items() if key != "run")): each.value for each in samples}


def test_a_scrape_reports_the_ring_without_polling_it(served, client):
    values = scrape(client)
    assert served.api.calls == [("this_peer",), ("status", False)]
    assert values["evoring_ring_peers", "down"] == 17
    assert values["evoring_ring_state", "running"] == 1
    assert values["evoring_ring_restarts", "lost"] == 1
    assert values["evoring_peer_sent_bytes_total", "repair"] == 2
    assert values[("evoring_ring_missing_copies",)] == 2
    assert 0 < values[("evoring_ring_token_age_seconds",)] < 30


def test_the_alerts_use_only_metrics_that_exist(client):
    used = set(re.findall(r"evoring_\w+", ALERTS.read_text()))
    assert used and used <= {name for name, *_ in scrape(client)}


@needs_promtool
def test_promtool_accepts_the_metrics(client):
    subprocess.run(["promtool", "check", "metrics"], input=client.metrics(), text=True, check=True)


@needs_promtool
def test_the_alerts_fire_when_they_should_and_not_otherwise():
    subprocess.run(["promtool", "test", "rules", Path(__file__).with_name("alerts_test.yml")], check=True)
