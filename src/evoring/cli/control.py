"""Commands that steer a run. Each is durable once it has answered, and safe to repeat."""

from typing import Literal

import msgspec

from evoring.cli.target import ANY, Json, RunFile, Target, with_operand
from evoring.cli.terminal import print_json, say
from evoring.cli.words import rules
from evoring.model.errors import InvalidInput
from evoring.model.files import convert
from evoring.model.search import StopRules

START_WAIT_S = 15.0  # peers that were launched a moment ago need a few seconds

Rule = Literal["evaluations", "evaluations_per_peer", "duration_s", "target_fitness"]


def start(run_file: RunFile = None, /, *, target: Target = ANY, json: Json = False) -> None:
    with target.connect(run_file, START_WAIT_S) as client:
        client.start()
    print_json({"started": True}) if json else say("The run has started.")


def stop(run_file: RunFile = None, /, *, target: Target = ANY, json: Json = False) -> None:
    with target.connect(run_file) as client:
        client.stop()
    print_json({"stopping": True}) if json else say("Every peer is asked to finish up; `evoring status` follows them.")


def retire(run_file: RunFile = None, peer: str | None = None, /, *, target: Target = ANY, json: Json = False) -> None:
    """
    Parameters
    ----------
    peer
        The id of a peer that is down, or a list such as 8-15,40. The run can then finish without them.
    """
    from evoring.launch.share import parse_ids, spell_ids

    run_file, peer = with_operand(run_file, peer, "the PEER's id")
    with target.connect(run_file) as client:
        ids = parse_ids(peer, client.run.peers, open_length=0)
        for each in ids:
            client.retire(each)
    print_json({"retired": ids}) if json else say(f"Retired: {spell_ids(ids)}.")


def stop_rules(
    run_file: RunFile = None,
    /,
    *,
    evaluations: int | None = None,
    evaluations_per_peer: int | None = None,
    duration_s: float | None = None,
    target_fitness: float | None = None,
    remove: tuple[Rule, ...] = (),
    target: Target = ANY,
    json: Json = False,
) -> None:
    """
    Parameters
    ----------
    evaluations
        Stop after this many, ring-wide.
    evaluations_per_peer
        Stop each peer after this many.
    duration_s
        Stop after running for this long in all.
    target_fitness
        Stop once the best is at least this good.
    remove
        Drop a rule. Rules that are neither given nor removed stay as they are.
    """
    values = (evaluations, evaluations_per_peer, duration_s, target_fitness)
    given = {name: value for name, value in zip(StopRules.__struct_fields__, values, strict=True) if value is not None}
    convert(given, StopRules, "stop rules")
    if both := given.keys() & set(remove):
        raise InvalidInput(f"{min(both)} is both given and removed")
    with target.connect(run_file) as client:
        current = client.status().stop
        if given or remove:
            current = msgspec.structs.replace(current, **dict.fromkeys(remove), **given)
            client.set_stop_rules(current)
    print_json(current) if json else say(f"The run stops {rules(current)}.")
