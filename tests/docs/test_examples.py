"""The manual's commands and programs run as they are written, but with smaller budgets and on loopback."""

import json
import shlex
import shutil
import signal
from contextlib import closing
from pathlib import Path

import pytest

from evoring.launch.addresses import reserve
from evoring.proving.drill.layout import own_subnet
from tests.docs.reader import PAGES, ROOT, Reader, blocks, steps
from tests.ring.harness import Launchers, ask, until

WORKERS = {"evaluations=1000": "evaluations=40, workers=2", "evaluations=500": "evaluations=30, workers=2"}
SMALL_PITCH = (
    "[problem.options]\nflights = 4\ncost_s = 0.05\n[islands]\ncount = 1\npopulation = 4\n[stop]\nevaluations = 2"
)

# What stands for what on each page, and something that following it must print.
ALONE = {
    "docs/first-run.md": (
        {
            "make run": f"echo '{SMALL_PITCH}' > small.toml; evoring run small.toml --peers 1 --dir runs/pitch",
            ". .venv/bin/activate": "",
            "--evaluations 400": "--evaluations 4",
        },
        "has made its 4 evaluations",
    ),
    "docs/python.md": (WORKERS, "'kind': "),
    "docs/commands.md": ({"= 200": "= 12", "=200": "=12, workers=2", "--dir": "--peers 1 --dir"}, "'resistance': "),
    "docs/language-models.md": ({"cost = 0.2": "cost = 0.03"}, "has spent its cost of 0.03"),
    "docs/networks.md": ({"10_000": "200, workers=2"}, "(40, 32)"),
    "docs/objectives.md": ({"00)": "00, workers=2)"}, "'width': "),
    "docs/report.md": ({"evaluations=100": "evaluations=10, workers=1"}, "'units': "),
    "docs/problems.md": (
        {"10_000": "60", "--peers 3": "--peers 1", "--evaluations 400": "--evaluations 20 --workers 2"},
        "Wrote export",
    ),
    "docs/training.md": (
        {"evaluations=100, prune=True)": "evaluations=20, prune=True, workers=2); print(search.failures)"},
        "0\n",
    ),
    "docs/flights.md": (
        {
            "generate logs": "generate logs --flights 4",
            "evaluations = 1000": "evaluations = 3",
            "--peers 3": "--peers 1",
        },
        "test_mse",
    ),
    "docs/architecture.md": ({"three-neighbours": "ring-of-one"}, "seed 0: passed"),
}
ON_A_CLUSTER = ["docs/cluster.md", "docs/changing.md", "docs/troubleshooting.md", "docs/reference.md"]


def test_no_page_with_examples_is_left_out():
    names = [str(page.relative_to(ROOT)) for page in PAGES]
    assert {name for name in names if steps(name)} - {"docs/performance.md"} == {
        "README.md",
        "docs/inputs.md",
        "docs/weights.md",
        *ALONE,
        *ON_A_CLUSTER,
    }


def test_the_readme_shows_a_program_that_is_run_here():
    (shown,) = steps("README.md")
    assert shown.text == steps("docs/python.md")[0].text.replace("  # or maximize", "")


def test_the_page_on_inputs_updates_the_search_of_the_page_on_problems(tmp_path):
    reader = Reader(tmp_path, {})
    reader.do(steps("docs/problems.md")[0])
    (declared,) = (each.text for each in blocks(ROOT / "docs/inputs.md") if each.language == "toml")
    (tmp_path / "search.toml").write_text(declared.replace("../data", "data") + "[stop]\nevaluations = 20\n")
    reader.shell("mkdir data images; evoring run search.toml --peers 1 --dir runs/hill; sed -i 's/0.1)/0.2)/' hill.py")
    assert "changes hill.py" in reader.follow("docs/inputs.md")


AROUND_EVALUATE = """
new_model, load = list, lambda path: path.read_text().split()
save = lambda model, path: path.write_text(" ".join(model))
train = lambda model, x: model.append("epoch") or 1 / len(model)

class Training:
    evaluate = evaluate
    random = lambda self, rng: {"x": rng.random()}
    breed = lambda self, parents, rng: {"x": rng.random()}
"""


def test_the_page_on_weights_trains_on_from_a_parents_folder(tmp_path):
    (shown,) = steps("docs/weights.md")
    (tmp_path / "training.py").write_text(shown.text + AROUND_EVALUATE)
    search = 'problem.factory = "training:Training"\nislands = { count = 1, population = 2 }\nstop.evaluations = 40'
    (tmp_path / "search.toml").write_text(search)
    Reader(tmp_path, {}).shell("evoring run search.toml --peers 1 --dir run; evoring export --dir run --out out")
    assert "epoch epoch" in (tmp_path / "out/1/files/model.pt").read_text()


@pytest.mark.parametrize("page", ALONE)
def test_a_page_for_one_machine(tmp_path, page):
    changes, expected = ALONE[page]
    assert [old for old in changes if not any(old in step.text for step in steps(page))] == []
    assert expected in Reader(tmp_path, changes).follow(page)


class Cluster:
    """Machine N of the manual, 10.0.0.N, is a launcher at an address of its own on loopback."""

    def __init__(self, folder, launchers, held):
        self.network = f"127.{own_subnet(held)}.0."
        self.ports = [reserve("0.0.0.0", 0, held) for _ in range(2)]  # on the address of every machine
        ports = {":7000": f":{self.ports[0]}", ":8000": f":{self.ports[1]}"}
        sizes = {"$RING --min-peers 70 --wait 600": "$RING --min-peers 5", "peers 70": "peers 1", "top 50": "top 2"}
        patience = {
            'RING="client.toml': 'RING="client.toml --wait 90',
            "curl ": "curl --retry 8 ",
        }  # for a busy machine
        self.reader = Reader(folder, {"10.0.0.": self.network, **ports, **sizes, **patience})
        self.left = [step for page in ON_A_CLUSTER for step in steps(page)]
        self.launchers, self.machines = launchers, {}

    def do(self, heading, machines=()):
        """Takes the steps under a heading. Their `evoring launch` is run on each of `machines`."""
        chosen = [step for step in self.left if step.heading == heading]
        assert chosen, heading
        self.left = [step for step in self.left if step not in chosen]
        printed = ""
        for step in chosen:
            before, launch, after = step.text.partition("evoring launch ")
            printed += self.reader.do(step._replace(text=before))
            if launch:
                line, _, after = after.partition("\n")
                self.machines = {machine: self._launch(line, machine) for machine in machines}
                printed += self.reader.shell(after)
        return printed

    def _launch(self, line, machine):
        line = line.replace("10.0.0.8", f"10.0.0.{machine}").replace("/var/lib/", f"{self.reader.folder}/{machine}-")
        run_file, _, folder, *rest = shlex.split(self.reader.adapt(line))
        here = ("--port", self.ports[0], "--http-port", self.ports[1], "--evaluators", 1)
        return self.launchers("launch", self.reader.folder / run_file, *rest, *here, dir=Path(folder))

    def end(self, *machines):
        for machine in machines:
            self.machines[machine].process.send_signal(signal.SIGTERM)
        for machine in machines:
            self.machines.pop(machine).wait()

    def await_status(self, condition, what):
        ring = (self.reader.folder / "client.toml", "--at", f"{self.network}1:{self.ports[1]}", "--wait", 60)
        until(lambda: condition(ask("status", *ring)), what)


@pytest.mark.skipif(not shutil.which("curl"), reason="needs curl")
def test_the_pages_for_a_cluster(tmp_path, held):
    with closing(Launchers(tmp_path)) as launchers:
        cluster = Cluster(tmp_path, launchers, held)
        problem = Reader(tmp_path, {"return Result": "__import__('time').sleep(0.1); return Result"})
        problem.changes["evaluations = 10_000"] = "duration_s = 86_400"
        for step in steps("docs/problems.md")[:2]:
            problem.do(step)

        assert "The run has started" in cluster.do("Launch", machines=range(1, 6))
        cluster.await_status(lambda status: status["best"], "a result")
        assert "of 5 up" in cluster.do("Watch")
        assert "holders" in cluster.do("Read and submit")
        cluster.do("The Python client")
        submitted = cluster.do("HTTP")
        assert json.loads(submitted[submitted.rindex('{"id"') :])["fitness"] == 0
        assert "Wrote history.csv" in cluster.do("The search is stuck")
        cluster.do("Evaluations fail")
        assert "Wrote backup" in cluster.do("Back up")
        assert "archive.disk_mb = 500" in cluster.do("Change settings")
        assert "28 d" in cluster.do("End sooner or later")

        assert "Left: " in cluster.do("Drain")
        cluster.machines.pop(5).wait()
        cluster.end(4)
        cluster.await_status(lambda status: status["down"], "machine 4 to be missed")
        assert "Retired: " in cluster.do("Retire")
        assert "Wrote results" in cluster.do("Finish")
        assert "The run goes on" in cluster.do("Continue")

        cluster.end(2, 3)
        cluster.await_status(lambda status: len(status["down"]) == 2, "the majority to be missed")
        assert "The ring works again" in cluster.do("Most machines are gone")

        cluster.end(1)
        assert "The run has started" in cluster.do("Fork", machines=[1])
        assert cluster.left == []


def test_the_examples_are_of_a_known_kind():
    """A block that is marked otherwise, as `bash` or `py`, would not be run."""
    known = {"sh", "python", "console", "toml", "yaml", "text", "mermaid"}
    assert {block.language for page in PAGES for block in blocks(page)} <= known
