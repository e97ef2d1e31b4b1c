import io
import json
import os
import types

import pytest

from evoring import Float
from evoring.evaluate.project.packages import with_packages
from evoring.model.errors import InvalidInput
from evoring.optimize.shipping.packing import _Pickler, _Unpickler, shipment
from evoring.optimize.task import Task
from tests.host.support import a_run


@pytest.mark.parametrize("name", ["environ", "environb"])
def test_a_function_takes_no_variable_with_it(monkeypatch, name):
    monkeypatch.setenv("CLOUD_KEY", "hunter2")
    environment, file = getattr(os, name), io.BytesIO()
    get = environment.get
    _Pickler(file).dump(lambda: (environment, get.__self__))
    has_leaked = b"hunter2" in file.getvalue()  # apart, so that a failure prints no variables
    is_the_readers = all(each is environment for each in _Unpickler(io.BytesIO(file.getvalue())).load()())
    assert not has_leaked and is_the_readers


COPIES = {
    "copy": lambda: os.environ.copy(),
    "bytes": lambda: dict(os.environb),
    "namespace": lambda: types.SimpleNamespace(**os.environ, more=1),
    "some": lambda: {name: each for name, each in os.environ.items() if name.startswith("CLOUD")},
    "renamed": lambda: {f"IN_{name}_1": each for name, each in os.environ.items() if name != "PATH"},
    "text": lambda: json.dumps(dict(os.environ)),
    "values": lambda: list(os.environ.values()),
}


@pytest.mark.parametrize("kind", COPIES)
def test_a_copy_of_the_environment_is_not_sent(monkeypatch, tmp_path, kind):
    monkeypatch.setenv("CLOUD_KEY", "hunter2")
    copy = COPIES[kind]()
    with pytest.raises(InvalidInput, match="holds a copy of environment variables") as refusal:
        shipment(Task(lambda x: len(repr(copy)), Float(0, 1), {}, False, tmp_path), [])
    assert "hunter2" not in str(refusal.value)


def test_a_table_of_a_variable_that_the_code_names_is_sent(monkeypatch, tmp_path):
    monkeypatch.setenv("SOLVER_MODE", "careful")
    table = {"SOLVER_MODE": "careful"}
    assert shipment(Task(lambda x: table["SOLVER_MODE"], Float(0, 1), {}, False, tmp_path), []).files


def test_a_package_that_one_option_imports_is_among_the_runs(tmp_path):
    def loss(x):
        if x == 7:
            import cmaes.cma  # noqa: F401

    imports = shipment(Task(loss, Float(0, 1), {}, False, tmp_path), []).imports
    assert with_packages(a_run(), imports).reference.requirements["cmaes"].startswith("cmaes==")


@pytest.mark.parametrize("name", ["SCRATCH_DIR", "MY_SCRATCH"])
def test_a_single_value_is_sent_although_its_name_holds_the_variables(monkeypatch, tmp_path, name):
    monkeypatch.setenv("SCRATCH", "/fast/disk")
    function = eval(f"lambda x: {name}", {"__name__": "__main__", name: "/fast/disk"})
    assert shipment(Task(function, Float(0, 1), {}, False, tmp_path), []).files
