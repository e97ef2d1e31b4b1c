"""Marked secrets of each kind, and a search for them in all that would leave the machine."""

import io
import json
import os
import py_compile
import stat
import tarfile
import zipfile
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

import evoring
from evoring.evaluate.project import snapshot
from evoring.evaluate.project.plan import VARIABLE
from evoring.evaluate.project.withholding import require_sendable
from evoring.evaluate.project.workspace import Workspace
from evoring.fleet import build
from evoring.launch import output, process
from evoring.model.errors import EvoringError, InvalidInput
from evoring.model.search import ProblemSettings, Reference
from evoring.optimize.reports import Shipment
from evoring.optimize.shipping import opening, packing
from tests.host.fixtures.snapshot_selection import run_of
from tests.ring.harness import ports_in_a_row

MARK = b"MARKED"
IGNORE = ("*.notes", "tokens.py")
SPACE = {"x": evoring.Float(0, 1)}


def zipped(name, content):
    with zipfile.ZipFile(packed := io.BytesIO(), "w") as archive:
        archive.writestr(name, content)
    return packed.getvalue()


def tarred(name, content):
    with tarfile.open(fileobj=(packed := io.BytesIO()), mode="w:gz") as archive:
        (member := tarfile.TarInfo(name)).size = len(content)
        archive.addfile(member, io.BytesIO(content))
    return packed.getvalue()


PEM = b"-----BEGIN PRIVATE KEY-----\n" + MARK * 11 + b"\n-----END PRIVATE KEY-----\n"
SECRETS = {
    "customer.notes": MARK,
    "tokens.py": b"KEY = 'MARKED'",
    ".env": MARK,
    "licence.env": MARK,
    ".ssh/config": MARK,
    "credentials.json": MARK,
    "private.dat": MARK,
    "vault/plain.dat": MARK,
    "link.dat": MARK,
    "id_rsa": PEM,
    "old.zip": zipped("app/.env", MARK),
    "old.tgz": tarred("server", PEM),
}


def put(path, content=b"1"):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content)


def plant(folder, *names):
    for name in names:
        put(folder / name, SECRETS[name])
        if name == "private.dat":
            (folder / name).chmod(0o600)
        elif name.startswith("vault"):
            (folder / "vault").chmod(0o700)
        elif name == "link.dat":
            (target := (folder / name).rename(Path.home() / "elsewhere")).chmod(0o600)
            (folder / name).symlink_to(target)


def marked(files):
    return [str(each) for each in files if each.is_file() and MARK in each.read_bytes()]


def advice_in(refusal):
    return tuple(json.loads(str(refusal.value).partition("`ignore = ")[2].partition("`")[0]))


@pytest.fixture
def home(tmp_path, monkeypatch):
    before = os.umask(0o022)
    for name in ("HOME", "XDG_CACHE_HOME", "XDG_CONFIG_HOME"):
        monkeypatch.setenv(name, str(tmp_path))
    put(tmp_path / "project/hill.py", b"")
    put(tmp_path / "project/case/deck", b"{x}")
    monkeypatch.chdir(tmp_path / "project")
    yield tmp_path / "project"
    os.umask(before)


def test_a_snapshot_has_none(home):
    plant(home / "case", *SECRETS)
    put(home / "plain.zip", zipped("table.csv", "1"))
    run = snapshot.with_snapshot(run_of(home, ignore=IGNORE))
    assert {name for name, entry in run.project.files.items() if entry} == {"hill.py", "case/deck", "plain.zip"}
    assert not marked(Path(run.folder).rglob("*"))
    assert "case/old.zip" in snapshot.with_snapshot(run_of(home, ignore=(*IGNORE, "!old.zip"))).project.files


def test_a_file_that_only_an_earlier_snapshot_has_is_not_sent(home):
    with pytest.raises(InvalidInput, match=r"customers\.txt, which an update has taken out"):
        require_sendable(snapshot.with_snapshot(run_of(home)), ["customers.txt"])


def packed(program):
    packing._Pickler(file := io.BytesIO()).dump(program)
    return file.getvalue()


def shipped(home, template, **settings):
    run = run_of(home, **settings)
    program = evoring.Command("cat mesh/data", template).program(
        SPACE, replace(run.problem, factory="evoring.optimize.x")
    )
    opening._require_the_template(run, Shipment(template=program.held_files()))
    return program


@pytest.mark.parametrize("template", ["case", "../case"])
@pytest.mark.parametrize("name", SECRETS)
def test_a_function_that_holds_a_template_is_refused_until_its_advice_is_taken(home, name, template):
    put(home / template / "deck", b"{x}")
    plant(home / template, name)
    ignore = IGNORE
    if name not in ("customer.notes", "tokens.py"):
        with pytest.raises(InvalidInput, match="its template has") as refusal:
            shipped(home, template)
        ignore = advice_in(refusal)
    assert SECRETS[name] not in packed(shipped(home, template, ignore=ignore))


def test_a_templates_inputs_are_read_on_each_machine(home):
    put(home / "case/mesh/data", b"MARKED\n{x}\n")
    assert MARK not in packed(program := shipped(home, "case", inputs=("case/mesh",)))
    assert program({"x": 0.5}).fitness == 0.5


def test_minimize_refuses_to_listen_with_such_a_template(home, held):
    plant(home / "case", "private.dat")
    listen = f"127.0.0.1:{ports_in_a_row(1, held)}"
    with pytest.raises(InvalidInput, match=r'case/private\.dat \(private\).*"!case/private\.dat"\]` to the call'):
        evoring.minimize(evoring.Command("cat deck", "case"), SPACE, evaluations=1, workers=1, listen=listen)


def test_an_ignored_file_of_a_template_reaches_no_evaluation(home):
    put(home / "case/forces.dat")
    settings = ProblemSettings(factory="evoring.optimize.x", ignore=("forces.dat",))
    with pytest.raises(EvoringError, match="status 1"):
        evoring.Command("cat forces.dat", "case").program(SPACE, settings)({"x": 0})
    with pytest.raises(InvalidInput, match="the template case is in `ignore`"):
        evoring.Command("cat deck", "case").program(SPACE, replace(settings, ignore=("case",)))


@pytest.mark.parametrize("name", [*list(SECRETS)[2:], "broken"])
def test_a_template_that_a_snapshot_has_only_in_part_is_refused(home, tmp_path, monkeypatch, name):
    plant(home / "case", name) if name in SECRETS else (home / "case" / name).symlink_to("nowhere")

    def load(**settings):
        run = snapshot.with_snapshot(run_of(home, **settings))
        workspace = Workspace(run)
        with monkeypatch.context() as elsewhere:
            elsewhere.setenv(VARIABLE, workspace.environment[VARIABLE])
            elsewhere.chdir(snapshot.store(run, tmp_path / "joiner"))
            try:
                evoring.Command("cat deck", "case").program(SPACE, run.problem)
            finally:
                workspace.close()

    with pytest.raises(InvalidInput, match=f"would lack the template's case/{name.partition('/')[0]},") as refusal:
        load()
    load(ignore=advice_in(refusal))


def build_of(run, *modules, **requirements):
    run = replace(run, reference=Reference(packages=dict.fromkeys(modules, ""), requirements=requirements))
    return {name: path for name, path in build.files_for(run).items() if path.is_relative_to(Path.home())}


def test_the_packages_of_a_fleet_have_none(home, tmp_path, monkeypatch):
    put(tmp_path / "lib/lablib/__init__.py")
    plant(tmp_path / "lib/lablib", *SECRETS)
    py_compile.compile(str(tmp_path / "lib/lablib/tokens.py"))
    plant(home, "tokens.py")
    for name in ("own_keys.py", "own_vault/__init__.py"):
        put(home / name, MARK)
        (home / name).chmod(0o600)
    monkeypatch.syspath_prepend(tmp_path / "lib")
    monkeypatch.syspath_prepend(home)
    run = snapshot.with_snapshot(run_of(home, ignore=IGNORE))
    assert list(build_of(run, "lablib", "tokens", "own_keys", "own_vault")) == [f"{build.SITE}/lablib/__init__.py"]


def test_a_package_is_sent_with_its_links_and_hidden_files_but_without_its_private_modules(home, tmp_path, monkeypatch):
    for name in ("__init__.py", ".limits", "../../tables/steel", ".git/HEAD", "a_login.py", "b_login.py"):
        put(tmp_path / "lib/lablib" / name)
    for each in tmp_path.glob("lib/lablib/*_login.py"):
        each.chmod(0o600)
    (tmp_path / "lib/lablib/tables").symlink_to(tmp_path / "tables")
    monkeypatch.syspath_prepend(tmp_path / "lib")
    sent = build_of(snapshot.with_snapshot(run_of(home)), "lablib")
    assert {name.partition("lablib/")[2] for name in sent} == {"__init__.py", ".limits", "tables/steel"}


@pytest.mark.parametrize("source", ["project", "lib"])
def test_an_installed_copy_of_the_users_code_has_none(home, tmp_path, monkeypatch, source):
    plant(tmp_path / source / "src/lablib", "tokens.py", "private.dat", ".env")
    put(tmp_path / source / "src/lablib/__init__.py")
    names = [
        "lablib/__init__.py",
        "lablib/tokens.py",
        "lablib/private.dat",
        "lablib/.env",
        "lablib/__pycache__/tokens.pyc",
    ]
    for name in names:
        put(tmp_path / "site" / name, b"" if "init" in name else MARK)
    put((info := tmp_path / "site/lablib-1.dist-info") / "METADATA", b"Name: lablib\nVersion: 1\n")
    put(info / "RECORD", "".join(f"{name},,\n" for name in names).encode())
    put(info / "direct_url.json", json.dumps({"url": (tmp_path / source).as_uri(), "dir_info": {}}).encode())
    monkeypatch.syspath_prepend(tmp_path / "site")
    run = snapshot.with_snapshot(run_of(home, ignore=IGNORE))
    assert list(build_of(run, lablib="lablib==1")) == [f"{build.SITE}/lablib/__init__.py"]


@pytest.mark.parametrize("name", SECRETS)
def test_inputs_with_one_are_not_copied_to_a_fleet(home, name):
    put(home / "data/table")
    run = snapshot.with_snapshot(run_of(home, ignore=IGNORE, inputs=("data",)))
    assert list(build.inputs_for(run)) == ["data/table"]
    plant(home / "data", name)
    with pytest.raises(InvalidInput, match=f"the inputs hold data/{name.partition('/')[0]}"):
        build.inputs_for(run)
    if name == "private.dat":
        put(home / "search.toml", b'[problem]\nfactory = "hill:Hill"\nignore = ["!data/private.dat"]')
        assert marked(build.inputs_for(run).values())


def test_only_its_owner_reads_a_peers_log(home, monkeypatch):
    put(log := home / "peer-0.log")
    process.spawn(SimpleNamespace(argv=lambda: ["true"]), log).wait()
    monkeypatch.setattr(output, "LOG_BYTES", 0)
    output.Output(log, home / "events").look()
    assert [stat.S_IMODE(each.stat().st_mode) for each in home.glob("peer-0.log*")] == [0o600, 0o600]
