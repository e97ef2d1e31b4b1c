"""Errors that a person can act on. Each is shown as one message, never as a traceback."""

OUTSIDE = "the old result lies outside the space"  # so the function was not called, and no evaluation counts


class EvoringError(Exception):
    """Something the user can put right; the message says what."""


class InvalidInput(EvoringError):
    """A file, an argument or a request is wrong (HTTP 400)."""


class OutsideTheSpace(InvalidInput):
    """A structure, or its large arrays, that a function's space does not have."""


class NotFound(EvoringError):
    """The ring does not hold what was asked for, unless an `unreachable` peer does (HTTP 404)."""

    def __init__(self, message: str, unreachable: tuple[int, ...] = ()) -> None:
        super().__init__(message)
        self.unreachable = unreachable


class OtherVersion(EvoringError):
    """The peer does not know this request. That says nothing about what the ring holds."""


class Conflict(EvoringError):
    """The request does not fit the state of the run (HTTP 409)."""


class Rescored(Conflict):
    """A later run answers than the one that was asked for, and its scores are not to be mixed with that one's."""

    def __init__(self, run_id: str) -> None:
        super().__init__(
            f"the ring has been rescored, and is now the run {run_id}. Begin again, with the --dir of `evoring up` or "
            "of a peer, or with a new client file"
        )


class Outdated(EvoringError):
    """A command names another revision than the ring's (HTTP 412). The client repeats it with this one."""

    def __init__(self, revision: int) -> None:
        super().__init__(f"the run is at revision {revision}; if the command is still wanted, repeat it with that")
        self.revision = revision


class EvaluationFailed(EvoringError):
    """A submitted structure could not be evaluated (HTTP 422)."""


class NoRoom(EvoringError):
    """The archive's share of the disks is used up, so a submit is refused (HTTP 507)."""


class NotLeft(EvoringError):
    """A peer that was to leave the ring on its exit is still a member."""


class Unsure(EvoringError):
    """This peer cannot be sure of the answer now; another peer, or a later try, may be (HTTP 503)."""


class NotRepeated(Unsure):
    """Another try might do harm, so none is made unasked."""


class Deadly(NotRepeated):
    """Several peers went down while they served this request, which may be the cause."""


def cannot_read(path: object, error: OSError) -> str:
    """The message for an error that may pass, and so does not show that the file is missing or damaged."""
    return f"cannot read {path}: {error.strerror}. Try again, or move it away to go on without it"
