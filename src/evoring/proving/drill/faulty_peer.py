"""The normal peer process, with its ports wrapped by a drill's conditions. Only scenarios that need them use it.

python -m evoring.proving.drill.faulty_peer CONDITIONS.json RUN.toml --id I ...   (as for `evoring peer`)
"""

import argparse
import os
import sys
from pathlib import Path
from typing import TYPE_CHECKING

from evoring.host.process import PeerOptions, run_peer
from evoring.host.setup import LEAVING_SHARE
from evoring.model.errors import EvoringError
from evoring.model.files import load_run

if TYPE_CHECKING:
    from evoring.peer.ports import Ports


def main() -> None:
    parser = argparse.ArgumentParser()
    for name in ("board_file", "run_file", "--data", "--events"):
        parser.add_argument(name, type=Path)
    for name in ("--listen", "--http", "--advertise"):
        parser.add_argument(name)
    parser.add_argument("--zone", default="")
    parser.add_argument("--id", type=int)
    parser.add_argument("--evaluators", type=int, default=1)
    parser.add_argument("--leave-on-exit", action="store_true")
    parser.add_argument("--grace-s", type=float, default=0.0)
    parser.add_argument("--join", action="append", default=[])
    given = vars(parser.parse_args())
    board_file, run_file, join = given.pop("board_file"), given.pop("run_file"), given.pop("join")
    given["leave_within_s"] = LEAVING_SHARE * given.pop("grace_s") * given.pop("leave_on_exit")

    def adapt(ports: "Ports") -> "Ports":
        from evoring.proving.drill.conditions import Watcher, afflict  # late, like the peer's own large imports
        from evoring.proving.workload import PLACE

        return afflict(ports, Watcher(board_file, int(os.environ[PLACE])), is_twin="-twin-" in given["data"].name)

    try:
        run_peer(load_run(run_file), PeerOptions(join=tuple(join), **given), adapt)
    except EvoringError as error:
        sys.exit(f"evoring: {error}")


if __name__ == "__main__":
    main()
