"""Limits, read from a made-up /proc and cgroup tree."""

import pytest

from evoring.host.resources import MIB, allowed_cores, allowed_memory

V2 = ("0::/jobs/7/step", "/ {} rw - cgroup2 cgroup2 rw")
V1 = ("4:memory:/jobs/7\n3:cpu,cpuacct:/jobs/7\n0::/", "/ {} rw shared:9 - cgroup cgroup rw,cpu,cpuacct,memory")
CONTAINER = ("3:cpu,memory:/docker/abc", "/docker/abc {} ro - cgroup cgroup rw,cpu,memory")


@pytest.fixture
def machine(tmp_path, monkeypatch):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: set(range(16)))

    def make(layout, files):
        files = {f"cgroup/{name}": text for name, text in files.items()} | {
            "self/cgroup": layout[0],
            "self/mountinfo": f"1 0 8:1 / / rw - ext4 /dev/a rw\n2 1 0:9 {layout[1].format(tmp_path / 'cgroup')}",
            "meminfo": "MemTotal: 9000 kB\nMemAvailable: 8192 kB",
        }
        for name, text in files.items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(text + "\n")
        return tmp_path

    return make


@pytest.mark.parametrize(
    ("layout", "files", "slurm", "cores"),
    [
        (V2, {"jobs/7/step/cpu.max": "max 100000"}, {}, 16),
        (V2, {"jobs/7/step/cpu.max": "800000 100000", "jobs/cpu.max": "250000 100000"}, {}, 2),
        (V2, {"jobs/7/cpu.max": "50000 100000", "jobs/8/cpu.max": "900000 100000"}, {}, 1),
        (V1, {"jobs/7/cpu.cfs_quota_us": "-1", "jobs/7/cpu.cfs_period_us": "100000"}, {}, 16),
        (V1, {"jobs/7/cpu.cfs_quota_us": "150000", "jobs/7/cpu.cfs_period_us": "50000"}, {}, 3),
        (CONTAINER, {"cpu.cfs_quota_us": "400000", "cpu.cfs_period_us": "100000"}, {}, 4),
        (V2, {}, {"SLURM_CPUS_PER_TASK": "5", "SLURM_CPUS_ON_NODE": "10"}, 5),
        (V2, {}, {"SLURM_CPUS_ON_NODE": "10"}, 10),
        (V2, {}, {"SLURM_CPUS_PER_TASK": "64"}, 16),
        (V2, {}, {"SLURM_CPUS_PER_TASK": "0"}, 16),
    ],
)
def test_the_tightest_limit_on_cores_counts(machine, layout, files, slurm, cores):
    assert allowed_cores(machine(layout, files), slurm) == cores


@pytest.mark.parametrize(
    ("layout", "files", "slurm", "mib", "cause"),
    [
        (V2, {"jobs/7/memory.max": "max"}, {"SLURM_MEM_PER_NODE": "0"}, 8, "machine"),
        (V2, {"jobs/memory.max": str(3 * MIB)}, {}, 3, "cgroup"),
        (V1, {"jobs/7/memory.limit_in_bytes": str(2 * MIB), "memory.limit_in_bytes": str(2**63)}, {}, 2, "cgroup"),
        (V2, {}, {"SLURM_MEM_PER_NODE": "5"}, 5, "Slurm"),
        (V2, {}, {"SLURM_MEM_PER_CPU": "2", "SLURM_CPUS_ON_NODE": "3"}, 6, "Slurm"),
    ],
)
def test_the_tightest_limit_on_memory_counts(machine, layout, files, slurm, mib, cause):
    size, why = allowed_memory(machine(layout, files), slurm)
    assert size == mib * MIB and cause in why
