"""Commands that steer a run. Each is durable once it has answered, and safe to repeat."""

import sys
import tomllib
from contextlib import redirect_stdout, suppress
from dataclasses import dataclass
from typing import Annotated, Any, Literal

from cyclopts import Parameter, validators

from evoring.cli import words
from evoring.cli.target import ANY, USUAL_WAIT_S, Json, RunFile, Target
from evoring.client import Client
from evoring.model.checks import convert
from evoring.model.errors import InvalidInput, Unsure
from evoring.model.health import health, pressing
from evoring.model.search import StopRules
from evoring.system.terminal import print_json, say

STARTED = {  # by the state before
    "waiting": "The run has started.",
    "running": "The run had been started already.",
    "finished": "The run has finished. `evoring continue` takes it up again.",
}

Rule = Literal[
    "evaluations", "evaluations_per_peer", "duration_s", "target_fitness", "evaluations_without_improvement", "cost"
]


@Parameter(name="*")
@dataclass(frozen=True)
class RuleChanges:
    evaluations: Annotated[int | None, Parameter(help="Stop after this many, ring-wide.")] = None
    evaluations_per_peer: Annotated[int | None, Parameter(help="Stop each peer after this many.")] = None
    duration_s: Annotated[float | None, Parameter(help="Stop after running for this long in all.")] = None
    target_fitness: Annotated[float | None, Parameter(help="Stop once the best is at least this good.")] = None
    evaluations_without_improvement: Annotated[
        int | None, Parameter(help="Stop once the best has not improved in this many, ring-wide.")
    ] = None
    cost: Annotated[float | None, Parameter(help="Stop once the problem has reported this cost, ring-wide.")] = None
    remove: Annotated[
        tuple[Rule, ...], Parameter(help="Drop a rule. Rules that are neither given nor removed stay as they are.")
    ] = ()

    def patch(self) -> dict[str, float | None]:
        given = {name: value for name in StopRules.__struct_fields__ if (value := getattr(self, name)) is not None}
        convert(given, StopRules, "stop rules")
        if both := given.keys() & set(self.remove):
            raise InvalidInput(f"{min(both)} is both given and removed")
        return {**dict.fromkeys(self.remove), **given}


NO_CHANGES = RuleChanges()


def start(
    run_file: RunFile = None,
    /,
    *,
    min_peers: int | None = None,
    anew: bool = False,
    target: Target = ANY,
    json: Json = False,
) -> None:
    """Begin the run, once.

    That is recorded beside the run file, or in --dir, so start a run from one place.

    Parameters
    ----------
    min_peers
        Begin with the peers that are there, once there are this many. Default: all that `init --peers` counted.
    anew
        Begin again if the run was started before, and these peers know nothing of that.
    """
    states: list[str] = []

    def begin(client: Client) -> None:
        if not states:  # a later look could see the effect of our own request
            states.append(client.status().state)
        client.start(min_peers, anew=anew)

    target.insist(run_file, begin, USUAL_WAIT_S)
    print_json({"started": True}) if json else say(STARTED[states[0]])


def stop(run_file: RunFile = None, /, *, target: Target = ANY, json: Json = False) -> None:
    with target.connect(run_file) as client:
        client.stop()
        print_json({"stopping": True}) if json else say("Every peer is asked to finish up.")
        if not json:
            with suppress(Unsure):
                status = client.status()
                say(health(status).headline if status.state == "finished" else "`evoring status` follows them.")
                for obstacle in pressing(status):
                    say(words.advice(obstacle))


def stop_rules(
    run_file: RunFile = None,
    /,
    *,
    changes: RuleChanges = NO_CHANGES,
    confirm: bool = False,
    target: Target = ANY,
    json: Json = False,
) -> None:
    """
    Parameters
    ----------
    confirm
        Accept rules that end the run at once.
    """
    patch = changes.patch()

    def read_or_change(client: Client) -> StopRules:
        return client.change_stop_rules(patch, confirm=confirm) if patch else client.status(member=True).stop

    current = target.insist(run_file, read_or_change)
    print_json(current) if json else say(f"The run stops {words.rules(current)}.")


def continue_run(
    run_file: RunFile = None,
    /,
    *,
    changes: RuleChanges = NO_CHANGES,
    evaluators: Annotated[int, Parameter(validator=validators.Number(gte=1))] = 1,
    target: Target = ANY,
    json: Json = False,
) -> None:
    """Take up a finished run again.

    The rules count from the run's beginning, so raise or remove the one that ended it. If the peers of
    `evoring run` have exited, this starts them and stays until the run has finished again.

    Parameters
    ----------
    evaluators
        Evaluator processes for each peer that this command starts.
    """
    patch = changes.patch()
    folder = target.stopped_folder()
    if folder and folder.memory.exists() and not (folder.launched.exists() or folder.contacts().peers):
        from evoring.cli.run import go_on  # slow to import

        with redirect_stdout(sys.stderr if json else sys.stdout):
            rules = go_on(folder, patch, evaluators)
        if json:
            print_json(rules)
        return
    rules = target.insist(run_file, lambda client: client.continue_run(patch), USUAL_WAIT_S)
    if folder:  # members elsewhere go on without it
        from evoring.results import gathered  # slow to import

        gathered.outdate(folder)
    print_json(rules) if json else say(f"The run goes on. It stops {words.rules(rules)}.")


def configure(*arguments: str, target: Target = ANY, json: Json = False) -> None:
    """
    Parameters
    ----------
    arguments
        The run file, unless --dir is given, and any number of KEY=VALUE, such as islands.population=400. The keys
        are islands.*, archive.size, archive.disk_mb, problem.timeout_s, members.retire_after_s and fork.without.
    """
    files = [each for each in arguments if each.endswith(".toml") or "=" not in each]
    if len(files) > 1 or (files and target.dir and not files[0].endswith(".toml")):
        raise InvalidInput(f"a setting is written KEY=VALUE, not {files[-1]!r}")
    settings = dict(_setting(each) for each in arguments if each not in files)

    def read_or_change(client: Client) -> dict[str, Any]:
        return client.configure(settings) if settings else client.status(member=True).settings

    changed = target.insist(files[0] if files else None, read_or_change, USUAL_WAIT_S if settings else 0.0)
    print_json(changed) if json else say(f"Changed from the run file: {words.settings(changed) or 'nothing'}.")


def _setting(text: str) -> tuple[str, Any]:
    key, _, value = text.partition("=")
    try:
        return key.strip(), tomllib.loads(f"value = {value}")["value"]
    except ValueError:
        return key.strip(), value  # the ring says what the key takes
