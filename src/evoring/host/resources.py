"""The cores and memory that this process may use: the least that the machine, its cgroups and Slurm allow."""

import contextlib
import os
from collections import Counter
from collections.abc import Container, Iterator, Mapping
from pathlib import Path

MIB = 1024 * 1024
PROC = Path("/proc")


def allowed_cores(proc: Path = PROC, environment: Mapping[str, str] = os.environ) -> int:
    """A part of a core does not count, as whatever ran on it would throttle all the rest."""
    limits = [len(os.sched_getaffinity(0)), *_slurm_cores(environment)]
    for group in _cgroups("cpu", proc):
        match _numbers(group / "cpu.max") or _numbers(group / "cpu.cfs_quota_us", group / "cpu.cfs_period_us"):
            case [quota, period]:
                limits.append(max(1, quota // period))
    return min(limits)


def allowed_memory(proc: Path = PROC, environment: Mapping[str, str] = os.environ) -> tuple[int, str]:
    """Bytes, and what sets that limit."""
    meminfo = dict(line.split()[:2] for line in (proc / "meminfo").read_text().splitlines())
    limits = [(1024 * int(meminfo["MemAvailable:"]), "this machine has available")]
    for group in _cgroups("memory", proc):
        sizes = _numbers(group / "memory.max", group / "memory.limit_in_bytes")
        limits += [(size, "its cgroup allows") for size in sizes]
    per_cpu = _positive(environment.get("SLURM_MEM_PER_CPU", ""))
    on_node = _positive(environment.get("SLURM_CPUS_ON_NODE", ""))
    job = _positive(environment.get("SLURM_MEM_PER_NODE", "")) or [size * cpus for size in per_cpu for cpus in on_node]
    return min(limits + [(size * MIB, "its Slurm job was given") for size in job])


def peak_memory(pid: int) -> int:
    """The most bytes that a process has held, less the files that it shares with others. 0 once it has ended."""
    return _own_memory(pid, "VmHWM:")


def cgroups_that_die_whole(proc: Path = PROC) -> list[tuple[Path, int]]:
    """Those whose limit, which comes with each, would have the kernel kill this process along with any other."""
    groups = (group for group in _cgroups("memory", proc) if _numbers(group / "memory.oom.group"))
    return [(group, size) for group in groups for size in _numbers(group / "memory.max")]


def pinned_memory(cgroup: Path) -> int:
    """The bytes that the kernel cannot take back by dropping its cache of files, or by swapping."""
    sizes = dict(line.split() for line in _text(cgroup / "memory.stat").splitlines())
    swap_bytes = sum(_numbers(cgroup / "memory.swap.max")) - sum(_numbers(cgroup / "memory.swap.current"))
    return sum(int(sizes.get(kind, 0)) for kind in ("anon", "shmem", "pagetables")) - max(0, swap_bytes)


def memory_by_process_group(cgroup: Path, leaders: Container[int]) -> Counter[int]:
    sizes = Counter[int]()
    for pid in _numbers(*cgroup.rglob("cgroup.procs")):
        with contextlib.suppress(ProcessLookupError):
            if (leader := os.getpgid(pid)) in leaders:
                sizes[leader] += _own_memory(pid, "VmRSS:")
    return sizes


def _own_memory(pid: int, field: str) -> int:
    lines = (line.split() for line in _text(PROC / f"{pid}/status").splitlines())
    sizes = {words[0]: 1024 * int(words[1]) for words in lines if words[-1:] == ["kB"]}
    return sizes.get(field, 0) - sizes.get("RssFile:", 0)


def _slurm_cores(environment: Mapping[str, str]) -> list[int]:
    """Without a task plugin, Slurm grants cores and leaves the affinity mask as it is."""
    return _positive(environment.get("SLURM_CPUS_PER_TASK") or environment.get("SLURM_CPUS_ON_NODE", ""))


def _cgroups(controller: str, proc: Path) -> Iterator[Path]:
    """The folders of this process's cgroup and of those above it, whose limits apply too, in versions 1 and 2."""
    paths = {}
    for line in _text(proc / "self/cgroup").splitlines():
        _, controllers, path = line.split(":", 2)
        if not controllers or controller in controllers.split(","):
            paths["cgroup" if controllers else "cgroup2"] = Path(path)
    for line in _text(proc / "self/mountinfo").splitlines():
        (_, _, _, root, mount, *_), (kind, *_, options) = (half.split() for half in line.split(" - ", 1))
        mounted = kind == "cgroup2" or controller in options.split(",")
        if mounted and kind in paths and paths[kind].is_relative_to(root):
            below = paths[kind].relative_to(root)
            yield from (mount / group for group in (below, *below.parents))


def _numbers(*files: Path) -> list[int]:
    """A cgroup spells "no limit" as `max` or -1."""
    return [number for file in files for number in _positive(_text(file))]


def _positive(text: str) -> list[int]:
    return [int(word) for word in text.split() if word.isdecimal() and int(word)]


def _text(file: Path) -> str:
    try:
        return os.fsdecode(file.read_bytes())
    except OSError:
        return ""
