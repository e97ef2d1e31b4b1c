"""Ray listens on every interface, and asks cloud metadata addresses where it is. So it gets loopback and no more."""

import os
import socket
import sys
from pathlib import Path

_ENTERED = "AGAINST_RAY_CONFINED"
# In private network and mount namespaces. Names come from /etc/hosts alone, and shared memory ends with the run.
_SET_UP = """set -e
ip link set lo up
mount -t tmpfs shm /dev/shm
echo 'hosts: files' > /dev/shm/nsswitch.conf
mount --bind /dev/shm/nsswitch.conf /etc/nsswitch.conf
exec "$@"
"""


def enter() -> None:
    """Run this program again inside the namespaces, unless it is there. No process of Ray's outlives it."""
    if _ENTERED not in os.environ:
        unshare = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        unshare += ["--map-root-user"] if os.geteuid() else []
        os.execvpe("unshare", [*unshare, "sh", "-c", _SET_UP, "sh", *sys.orig_argv], {**os.environ, _ENTERED: "1"})
    if (interfaces := [name for _, name in socket.if_nameindex()]) != ["lo"]:
        raise SystemExit(f"Ray is not started, as it could use these interfaces: {', '.join(interfaces)}")


def settle_in(home: Path) -> None:
    """Call this before Ray is imported. Told that it is on no cloud, Ray does not ask."""
    (home / "ray_bootstrap_config.yaml").write_text("provider: {type: local}\n")
    os.environ.update(HOME=str(home), RAY_USAGE_STATS_ENABLED="0", RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER="0")
