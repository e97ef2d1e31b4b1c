import shutil
from contextlib import closing

import pytest

from tests.fleet.fixtures.hosts import Hosts


@pytest.fixture
def hosts(tmp_path, left_network):
    if not (left_network and shutil.which("sshd", path="/usr/sbin") and shutil.which("ip")):
        pytest.skip("needs root, openssh-server and iproute2")
    with closing(Hosts(tmp_path)) as hosts:
        yield hosts
    for path in sorted([*hosts.folder.glob("h*/.evoring/*/*/*.log"), *hosts.folder.glob("h*/.evoring/*/*/ring/*.log")]):
        print(f"--- {path.relative_to(hosts.folder)}\n{path.read_text(errors='replace')[-2000:]}")
