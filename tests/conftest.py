import gc
import os
import re
import tempfile
from contextlib import ExitStack, nullcontext
from pathlib import Path

import pytest
from hypothesis import HealthCheck, settings

from tests import network

os.environ["ORT_DISABLE_TELEMETRY"] = "1"  # before a test imports onnxruntime

# Modules that tests share assert too.
pytest.register_assert_rewrite(*(f"tests.{each.name}" for each in Path(__file__).parent.iterdir() if each.is_dir()))

# No property is about speed, so a busy machine must not fail one.
settings.register_profile("untimed", deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.load_profile("untimed")


@pytest.fixture(scope="session", autouse=True)
def own_operator_key(tmp_path_factory):
    os.environ["XDG_CONFIG_HOME"] = str(tmp_path_factory.mktemp("config"))


@pytest.fixture(scope="session", autouse=True)
def own_cache(tmp_path_factory):
    """It remembers folders by their paths, which pytest uses again in later sessions."""
    os.environ["XDG_CACHE_HOME"] = str(tmp_path_factory.mktemp("cache"))


@pytest.fixture(scope="session", autouse=True)
def left_network():
    """The machine's network namespace, if the tests could leave it."""
    with open(network.THIS_NAMESPACE) as machines:
        yield machines if network.leave_the_machines_network() else None


@pytest.fixture
def package_index(left_network):
    """For a test that installs packages, and so needs more than loopback."""
    with network.inside(left_network) if left_network else nullcontext():
        yield


@pytest.fixture
def held():
    """For ports, and whatever else is to last until the test ends."""
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def tmp_path(tmp_path, request):
    """A test that is marked `deadline` has it in memory, since other tests can hold up a disk for seconds.

    With `on_disk=True` it keeps the real disk.
    """
    if (marker := request.node.get_closest_marker("deadline")) and not marker.kwargs.get("on_disk"):
        with tempfile.TemporaryDirectory(dir="/dev/shm", ignore_cleanup_errors=True) as folder:
            yield Path(folder)
    else:
        yield tmp_path


def pytest_addoption(parser):
    parser.addoption("--only-skips", metavar="REGEX", help="fail every test that skips for another reason")
    parser.addoption("--without-quick", action="store_true", help="leave out what `make test` runs")
    parser.addoption("--large", choices=["only", "no"], help="run only the tests of large.txt, or leave them out")


def pytest_collection_modifyitems(config, items):
    """`--deselect` would also leave out every test whose name merely begins with a listed one."""
    if config.getoption("--without-quick"):
        listed = re.findall(r"^tests/.*", Path(__file__).with_name("quick.txt").read_text(), re.MULTILINE)
        quick = re.compile(rf"({'|'.join(map(re.escape, listed))})($|/|::|\[)")
        items[:] = [item for item in items if not quick.match(item.nodeid)]
    if wanted := config.getoption("--large"):
        large = set(Path(__file__).with_name("large.txt").read_text().splitlines())
        items[:] = [item for item in items if (item.nodeid in large) == (wanted == "only")]


def pytest_xdist_auto_num_workers():
    """By itself it counts the machine's cores, even if a job may use only two."""
    return len(os.sched_getaffinity(0))


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    report, expected = (yield), item.config.getoption("--only-skips")
    if report.skipped and expected and not hasattr(report, "wasxfail") and not re.search(expected, report.longrepr[2]):
        report.outcome, report.longrepr = "failed", f"This skip is not expected. {report.longrepr[2]}"
    return report


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_protocol(item):
    """A test that fails on warnings must not get those of an earlier test's garbage."""
    if item.get_closest_marker("filterwarnings"):
        gc.collect()
    return (yield)
