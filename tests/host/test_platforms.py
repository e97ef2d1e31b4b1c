"""What a peer learns from its platform: its zone, its GPUs, and a limit on memory that would kill all of it."""

import asyncio
import os
import signal
import subprocess
import sys

import pytest

from evoring.evaluate.workers import devices
from evoring.host import oom
from evoring.host.resources import cgroups_that_die_whole
from evoring.host.zone import zone_label
from evoring.model.errors import InvalidInput
from tests.host.support import on_uvloop

CARDS = """GPU 0: A100 (UUID: GPU-a)
  MIG 3g.20gb     Device  0: (UUID: MIG-a0)
  MIG 3g.20gb     Device  1: (UUID: MIG-a1)
GPU 1: A100 (UUID: GPU-b)"""


@pytest.mark.parametrize(
    ("address", "pattern", "label"),
    [
        ("top.pod2.row1.leaf7.node3", "switch.switch.switch.switch.node", "pod2/leaf7"),
        ("spine[0-3].leaf7.node3.lab.example", "switch.switch.node", "leaf7"),
        ("top..leaf7.node3", "switch.switch.switch.node", "leaf7"),
        ("top.s[1-2],s9.leaf7.node3", "switch.switch.switch.node", "s-1-2-s9/leaf7"),
        ("b4.node3", "block.node", "b4"),
        ("node3", "node", ""),
    ],
)
def test_the_option_comes_before_the_variable_and_that_before_slurm(address, pattern, label):
    slurm = {"SLURM_TOPOLOGY_ADDR": address, "SLURM_TOPOLOGY_ADDR_PATTERN": pattern, "EVORING_ZONE": ""}
    assert zone_label(None, slurm) == label
    assert not label or zone_label(label) == label, "a launcher passes it on"
    assert zone_label(None, slurm | {"EVORING_ZONE": "a/r1"}) == "a/r1"
    assert zone_label("b", slurm | {"EVORING_ZONE": "a/r1"}) == "b"


@pytest.mark.parametrize("label", [" ", "a/", "/r", "a/b/c", "a b", "a\n", "-a", "<b>", "é", "a" * 64, "$(ZONE)"])
def test_a_bad_label_is_refused_with_its_source(label):
    with pytest.raises(InvalidInput, match="--zone must be ZONE or ZONE/RACK"):
        zone_label(label, {})
    with pytest.raises(InvalidInput, match="EVORING_ZONE must be"):
        zone_label(None, {"EVORING_ZONE": label})


@pytest.fixture
def driver(tmp_path, monkeypatch):
    """The file with the version that a stand-in for nvidia-smi reports."""
    tool = tmp_path / "nvidia-smi"
    tool.write_text(f"#!/bin/sh\nif [ $1 = -L ]; then echo '{CARDS}'; else cat {tmp_path}/version; fi\n")
    tool.chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    for name in devices.VARIABLES:
        monkeypatch.delenv(name, raising=False)
    devices._nvidia_smi.cache_clear()
    yield tmp_path / "version"
    devices._nvidia_smi.cache_clear()


@pytest.mark.parametrize("variable", ["ROCR_VISIBLE_DEVICES", "ZE_AFFINITY_MASK"])
def test_other_makers_gpus_are_shared_out_in_their_own_variable(driver, monkeypatch, variable):
    monkeypatch.setenv("SLURM_JOB_ID", "1")
    monkeypatch.setenv(variable, "2,3")
    assert devices.environment_of(1, 1) == {devices.SLOT: "1", variable: "3"}


@pytest.mark.parametrize(("listed", "seen"), [("0,2,-1,1", ["0", "2"]), ("none", []), ("NoDevFiles", []), ("", [])])
def test_the_list_of_gpus_ends_where_cuda_s_does(listed, seen):
    assert devices.visible_gpus({devices.VISIBLE: listed}) == seen


def test_a_divided_card_counts_as_its_instances(tmp_path, driver):
    for name in ("nvidia0", "nvidia1", "nvidia-caps"):
        (tmp_path / name).touch()
    assert devices.visible_gpus({}, tmp_path) == ["MIG-a0", "MIG-a1", "GPU-b"]


def test_two_mig_instances_go_to_one_evaluator_only_if_it_would_see_both(driver, monkeypatch):
    monkeypatch.setenv(devices.VISIBLE, "MIG-a0,MIG-a1")
    driver.write_text("550.54.15\n")
    with pytest.raises(InvalidInput, match="under driver 550 a process sees only one"):
        devices.environment_of(0, 2)
    driver.write_text("570.86.10\n")
    devices._nvidia_smi.cache_clear()
    assert devices.environment_of(0, 2)[devices.VISIBLE] == "MIG-a0,MIG-a1"


def holding(megabytes):
    code = f"import sys; held = b'x' * {megabytes} * 2**20; print(flush=True); sys.stdin.read()"
    process = subprocess.Popen([sys.executable, "-c", code], stdin=-1, stdout=-1, process_group=0)
    process.stdout.readline()
    return process


@on_uvloop
async def test_the_largest_evaluator_is_killed_before_its_whole_cgroup_would_be(tmp_path):
    (tmp_path / "self").mkdir()
    (tmp_path / "self/cgroup").write_text("0::/\n")
    (tmp_path / "self/mountinfo").write_text(f"1 1 0:1 / {tmp_path} rw - cgroup2 cgroup2 rw\n")
    (tmp_path / "memory.max").write_text("1000\n")
    (tmp_path / "memory.oom.group").write_text("0\n")
    assert cgroups_that_die_whole(tmp_path) == []
    (tmp_path / "memory.oom.group").write_text("1\n")
    (tmp_path / "memory.stat").write_text("anon 900\nfile 100\n")

    with holding(1) as small, holding(30) as large, holding(60) as peer:
        (tmp_path / "cgroup.procs").write_text(f"{small.pid}\n{large.pid}\n{peer.pid}\n")
        killed = asyncio.Event()
        cgroups, evaluators = cgroups_that_die_whole(tmp_path), {small.pid, large.pid}
        guard = asyncio.create_task(oom.guard(cgroups, lambda: evaluators, lambda *_, **__: killed.set()))
        await asyncio.sleep(5 * oom.SOONEST_S)
        assert not killed.is_set(), "the cache of files can be dropped"
        (tmp_path / "memory.stat").write_text("anon 900\nshmem 60\n")
        await asyncio.wait_for(killed.wait(), 30)
        guard.cancel()
        assert (large.wait(30), small.poll(), peer.poll()) == (-signal.SIGKILL, None, None)


def test_every_makers_variable_is_narrowed_but_the_list_that_others_count_in(driver, monkeypatch):
    names = ["CUDA_VISIBLE_DEVICES", "HIP_VISIBLE_DEVICES", "ZE_AFFINITY_MASK"]
    for name in (*names, "ROCR_VISIBLE_DEVICES"):
        monkeypatch.setenv(name, "0,1")
    assert devices.environment_of(1, 1) == dict.fromkeys([devices.SLOT, *names], "1")
