"""`evoring init` and `evoring client-file`."""

from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from evoring.cli.reading import with_record_of_split
from evoring.evaluate.project import snapshot
from evoring.evaluate.project.ignores import with_later_ignores
from evoring.evaluate.project.old_problems import tidied_like_its_kin
from evoring.evaluate.project.updates import latest, operator_key, with_packages
from evoring.host.footprint import describe, with_fitted
from evoring.launch.creation import create_run
from evoring.model import layout
from evoring.model.errors import InvalidInput
from evoring.model.files import load_run, load_search, refuse_existing, settings_in, write_run
from evoring.model.search import ProblemSettings, Run, Search
from evoring.system.terminal import say, warn


def init(search_file: Path, /, *, peers: int | None = None, out: Path = Path("run.toml")) -> None:
    """
    Parameters
    ----------
    search_file
        The search. Its problem is loaded once here, to record its version and data, and a random candidate is
        evaluated twice, unless that takes over 10 s. Every machine must reproduce its fitness.
    peers
        How many ids to set aside, from 0, for `--id`. Without it, peers get their ids when they join.
    out
        Where to write the run file. An existing file is never replaced.
    """
    search = load_search(search_file)
    refuse_existing(out)
    run = new_run(search, peers, file=search_file)
    write_new_run(run, out)
    size = f" of {peers} peers" if peers else ""
    say(f"Wrote {out}: run {run.run_id}{size}. Keep it private; `evoring client-file` makes one to hand out.")
    say(describe(run, evaluators=1))


def client_file(run_file: Path, /, *, out: Path) -> None:
    """
    Parameters
    ----------
    run_file
        The run file that the peers have.
    out
        Where to write the copy. Its holder can use the whole HTTP API, but cannot run a peer.
    """
    write_run(replace(load_run(run_file), secret=""), out)
    say(f"Wrote {out}. It has the api_token and not the peers' secret.")


def new_run(search: Search, peers: int | None, old: Run | None = None, file: Path | None = None) -> Run:
    """`old` is the run that it is a fork of. What the search's `file` leaves open is fitted to large candidates."""
    from evoring.evaluate.project.packages import imports_of, installed, requirements_of
    from evoring.evaluate.project.workspace import may_isolate
    from evoring.results.baseline import with_baseline
    from evoring.results.reference import with_reference

    if old and not file and old.problem.has_project:  # the snapshot is of today's project, and the settings are old
        search = replace(search, problem=with_later_ignores(old, latest(old).project.files).problem)
        if old.problem.noisy and not may_isolate(old):
            search = replace(search, problem=replace(search.problem, isolated=search.problem.isolated or False))
    search = replace(search, problem=with_record_of_split(search.problem, old))
    run = snapshot.with_snapshot(create_run(search, peers, {}), old=old)
    run = tidied_like_its_kin(run, old)
    if run.problem.directory:
        try:
            run = replace(run, operator=operator_key().public_key().public_bytes_raw().hex())
        except InvalidInput as error:
            warn(f"{error}. So `evoring update` cannot change this run's code")
    inherited = old.identity if old else _identity_of_seeds(run.problem)
    run = with_reference(replace(run, identity=layout.parameters_in(inherited)), say, may_isolate(run))
    layout.require_same_shapes(inherited, run.identity)
    run = with_baseline(run)
    if run.problem.has_project:  # for a fork to compare; `join` demands only those that an evaluation has imported
        run = with_packages(run, {}, requirements_of(imports_of(run)))
    if not run.is_pitch:
        run = replace(run, reference=replace(run.reference, installed=installed()))
    return with_fitted(run, settings_in(file), say) if file else run


def _identity_of_seeds(problem: ProblemSettings) -> dict[str, str]:
    from evoring.model.export import read_manifest

    with suppress(InvalidInput):  # loading the problem says why
        return read_manifest(Path(problem.path_of(problem.seed_from))).identity if problem.seed_from else {}
    return {}


def write_new_run(run: Run, path: Path) -> None:
    """The snapshot's files go beside it, and first, so that no crash leaves a run without them."""
    refuse_existing(path)
    try:
        if path.parent.is_dir():
            snapshot.store(run, path.parent)
    except (OSError, InvalidInput) as error:
        raise InvalidInput(f"cannot store the run's snapshot beside {path}: {error}") from None
    write_run(run, path)
    snapshot.remove_draft(run)


def warn_of_edits(run: Run) -> None:
    if edits := snapshot.edits_in_words(latest(run)):
        warn(edits)
