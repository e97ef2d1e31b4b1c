"""The entry point of the `evoring` command."""

import gc
import signal
import sys


def main() -> None:
    """A peer holds back the signals that stop it until `run_peer` handles them, since its imports can take seconds."""
    if sys.argv[1:2] == ["peer"]:
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT, signal.SIGTERM])
        gc.disable()  # imports leave no garbage. `run_peer` enables it
    from evoring.cli import app

    app.main()


if __name__ == "__main__":
    main()
