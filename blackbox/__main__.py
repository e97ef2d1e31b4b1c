"""Plays scenarios side by side, checks their records, and exits 1 unless every promise was kept."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from blackbox.checks import growth, judge
from blackbox.record import Record
from blackbox.scenarios import SCENARIOS

ISOLATE = ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]
SHOWN = 4  # breaches of one promise


def can_isolate() -> bool:
    tools = all(map(shutil.which, ["unshare", "ip", "nft"]))
    return tools and subprocess.run([*ISOLATE, "true"], capture_output=True).returncode == 0


def play(name: str, evoring: str, folder: Path, cores: list[int]) -> str:
    """Returns why it could not be played, if so."""
    scenario, isolated = SCENARIOS[name], can_isolate()
    if scenario.needs_root and not isolated:
        return "skipped: needs root, unshare, ip and nft"
    if scenario.setup.stalling_disks and not shutil.which("cc"):
        return "skipped: needs a C compiler"
    if scenario.setup.upgrade and "BLACKBOX_PREVIOUS" not in os.environ:
        return "skipped: needs the absolute path of an earlier version's `evoring` in BLACKBOX_PREVIOUS"
    folder.mkdir(parents=True)
    with open(folder / "harness.log", "wb") as log:
        subprocess.run(
            [*(ISOLATE if isolated else []), sys.executable, "-m", "blackbox.play", name, evoring, str(folder)]
            + [str(core) for core in cores[: scenario.setup.cores]],
            cwd=Path(__file__).parent.parent,
            env=os.environ | {"BLACKBOX_ISOLATED": "1" if isolated else ""},
            stdout=log,
            stderr=log,
        )
    return ""


def report(name: str, folder: Path) -> bool:
    if not (folder / "record.json").exists():
        print(f"{name}: FAILED to play; see {folder / 'harness.log'}", flush=True)
        return False
    record = msgspec.json.decode((folder / "record.json").read_bytes(), type=Record)
    verdicts = judge(record)
    breached = [promise for promise, verdict in verdicts.items() if verdict.breaches]
    counts = " ".join(f"{promise}:{verdict.checked}" for promise, verdict in verdicts.items() if verdict.checked)
    outcome = f"BREACHED {', '.join(breached)}" if breached else "kept"
    took = f"{record.end - record.start:.0f} s at a load of {record.load:.1f} a core"
    lines = [f"{name}: {outcome}  ({took}; checked {counts})"]
    for what, sizes, _ in growth.series(record, 8):
        lines.append(f"    {what} by eighths, MB: {' '.join(f'{each:.1f}' for each in sizes)}")
    for promise in breached:
        breaches = verdicts[promise].breaches
        lines += [f"    {promise}: {breach}" for breach in breaches[:SHOWN]]
        lines += [f"    {promise}: and {len(breaches) - SHOWN} more"] * (len(breaches) > SHOWN)
    print("\n".join(lines), flush=True)
    return not breached


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m blackbox", description=__doc__)
    parser.add_argument(
        "names", nargs="*", metavar="SCENARIO", help=f"by default all that are short: {', '.join(SCENARIOS)}"
    )
    parser.add_argument("--evoring", default=str(Path(sys.executable).with_name("evoring")), help="the command to test")
    parser.add_argument("--out", type=Path, help="a new folder for the records and logs")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="scenarios at once")
    parser.add_argument("--recheck", action="store_true", help="only check the records that are in --out")
    options = parser.parse_args()
    if options.recheck:
        names = options.names or sorted(each.parent.name for each in (options.out or Path()).glob("*/harness.log"))
        if not options.out or not names:
            parser.error("--recheck needs an --out that holds records")
        return int(sum(not report(name, options.out / name) for name in names) > 0)
    if unknown := set(options.names) - set(SCENARIOS):
        parser.error(f"no scenario is called {min(unknown)}")
    out = (options.out or Path(tempfile.mkdtemp(prefix="blackbox-"))).absolute()
    names = options.names or [name for name, each in SCENARIOS.items() if not each.setup.lasts_s]
    cores = sorted(os.sched_getaffinity(0))
    pinned = [name for name in names if SCENARIOS[name].setup.cores]

    def run(name: str) -> str:
        first = sum(SCENARIOS[other].setup.cores for other in pinned[: pinned.index(name)]) if name in pinned else 0
        own_cores = cores[first % len(cores) :] + cores[: first % len(cores)]
        if why := play(name, os.path.abspath(options.evoring), out / name, own_cores):
            print(f"{name}: {why}", flush=True)
            return "skipped"
        if not report(name, out / name):
            return "failed"
        for bulky in ("disks", "backups"):
            shutil.rmtree(out / name / bulky, ignore_errors=True)
        return "passed"

    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(run, sorted(names, key=lambda name: name not in pinned)))
    print(f"Records and logs are in {out}")
    print(", ".join(f"{results.count(result)} {result}" for result in ("passed", "failed", "skipped")))
    return int("failed" in results)


if __name__ == "__main__":
    sys.exit(main())
