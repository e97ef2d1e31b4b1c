"""How a machine's notice reaches the launcher. The clouds are played by a server on this machine."""

import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from evoring.cli.exiting import USUAL_EXIT
from evoring.client import Client
from evoring.host.zone import zone_label
from evoring.launch.folder import RingFolder
from evoring.launch.supervisor import KILLED_WITHIN_S
from tests.ring.fixtures.changes import ANYWHERE
from tests.ring.fixtures.notice import (
    cloud,  # noqa: F401
)
from tests.ring.harness import Launcher, argv, ask, evoring, until, write_search

# ruff: noqa: F811

DEPLOY = Path(__file__).parents[2] / "deploy"
NOTICE_S = {"aws": 120, "azure": 30, "gcp": 30}
KILL_WAIT_S = 30  # Slurm's default
POLL_S = 1 + 2 * 2  # the script's pause, and two slow requests
PRINTS_ITS_OPTIONS = ("sh", "-c", 'trap "exit 7" TERM; echo "$@"; while :; do sleep 0.05; done', "sh")
ZONES = {"aws": "use1-az4/c7i.8xlarge", "azure": "westeurope-2/Standard_F8s_v2-0", "gcp": "us-central1-a/c3-highcpu-8"}
GKE_NOTICE_S = 15


@pytest.mark.parametrize("name", NOTICE_S)
def test_a_cloud_s_notice_becomes_sigterm_with_a_grace_that_fits(tmp_path, cloud, name):
    cloud.is_away = True
    task = Launcher([DEPLOY / "spot.sh", name, cloud.url, *PRINTS_ITS_OPTIONS], RingFolder(tmp_path), tmp_path / "out")
    try:
        until(lambda: "a notice would be missed" in task.output, "the warning")
        cloud.is_away, cloud.polls = False, 0
        until(lambda: cloud.polls >= 2, "polls")
        assert task.process.poll() is None
        cloud.notice = True
        grace_s = float(re.search(r"--leave-on-exit --grace-s (\d+)", task.wait(code=7))[1])
    finally:
        task.kill()
    assert POLL_S + grace_s + KILLED_WITHIN_S <= NOTICE_S[name]
    assert grace_s + KILLED_WITHIN_S < number("evoring.service", r"TimeoutStopSec=(\d+)")


@pytest.mark.parametrize(("name", "given"), [*((name, "") for name in ZONES), ("aws", "mine/r1")])
def test_the_cloud_tells_the_zone_unless_the_user_has(cloud, name, given):
    command = [DEPLOY / "spot.sh", name, cloud.url, "sh", "-c", 'echo "$EVORING_ZONE"']
    said = subprocess.check_output(command, env={**os.environ, "EVORING_ZONE": given}, text=True, timeout=60).strip()
    assert zone_label(None, {"EVORING_ZONE": said}) == (given or ZONES[name])


@pytest.mark.parametrize(
    ("name", "harmless", "final"),
    [("aws", "hibernate", "stop"), ("azure", "Reboot", "Redeploy"), ("azure", "Freeze", "Terminate")],
)
def test_only_events_that_take_the_machine_are_notice_and_azure_s_first_answer_is_awaited(
    tmp_path, cloud, name, harmless, final
):
    cloud.notice, cloud.kind, cloud.has_events = True, harmless, False
    task = Launcher([DEPLOY / "spot.sh", name, cloud.url, *PRINTS_ITS_OPTIONS], RingFolder(tmp_path), tmp_path / "out")
    try:
        until(lambda: cloud.polls >= 2, "polls")
        assert task.process.poll() is None
        cloud.kind = final
        assert "would be missed" not in task.wait(code=7)
    finally:
        task.kill()


def number(file, pattern):
    return float(re.search(pattern, (DEPLOY / file).read_text())[1])


def test_the_graces_fit_the_files():
    usual_s = USUAL_EXIT.grace_s + KILLED_WITHIN_S
    assert usual_s < min(KILL_WAIT_S, number("evoring.sbatch", r"--signal=B:USR1@(\d+)"))
    pod_s = number("kubernetes.yaml", r"--grace-s=(\d+)") + KILLED_WITHIN_S
    assert number("kubernetes.yaml", r"--grace-s=(\d+)") < GKE_NOTICE_S
    assert pod_s < number("kubernetes.yaml", r"terminationGracePeriodSeconds: (\d+)")


def test_the_script_asks_no_address_that_it_is_not_given():
    done = subprocess.run([DEPLOY / "spot.sh", "aws"], capture_output=True, text=True)
    assert done.returncode and "usage" in done.stderr


@pytest.mark.deadline
def test_a_launcher_leaves_on_notice_or_says_that_it_could_not(tmp_path, launch, cloud):
    run_file, folder = tmp_path / "run.toml", tmp_path / "ring"
    evoring("init", write_search(tmp_path), "--out", run_file)
    leaving = (*ANYWHERE, "--leave-on-exit", "--grace-s", 6)
    others = [launch("launch", run_file, *leaving, "--machine", machine, dir=folder) for machine in range(3)]
    command = argv("launch", run_file, *ANYWHERE, "--machine", 3, "--dir", folder)
    spot = Launcher([DEPLOY / "spot.sh", "gcp", cloud.url, *command], RingFolder(folder), tmp_path / "out-spot")
    try:
        evoring("start", "--dir", folder, "--min-peers", 4, "--wait", 60)
        spot.await_evaluations("m3", 5)
        cloud.notice = True
        assert "left the ring" in spot.wait()
    finally:
        spot.kill()
    until(lambda: len(ask("status", "--dir", folder)["members"]) == 3, "the others to know")

    for machine in (0, 1):
        others[machine].kill()
        os.kill(spot.pids()[f"m{machine}"], signal.SIGKILL)
    others[2].process.terminate()  # there is no majority to leave
    until(lambda: '"leave"' in (folder / "peer-m2" / "events.jsonl").read_text(), "its wish")
    assert others[2].ask("m2", Client.status).up, "it answers clients for as long as it tries"
    said = others[2].wait(code=3)
    assert "did not leave the ring" in said and "`evoring retire`" in said


def test_no_edit_of_the_manifest_replaces_pods_and_the_service_may_write_its_outputs():
    assert "\n  updateStrategy: {type: OnDelete}\n" in (DEPLOY / "kubernetes.yaml").read_text()
    assert "\nReadWritePaths=/etc/evoring\n" in (DEPLOY / "evoring.service").read_text()
