"""Commands that steer a run. Each is durable once it has answered, and safe to repeat."""

from contextlib import suppress
from typing import Literal

import msgspec

from evoring.cli import words
from evoring.cli.target import ANY, Json, RunFile, Target, with_operand
from evoring.cli.terminal import print_json, say
from evoring.client import Client
from evoring.model.errors import EvoringError, InvalidInput, Unsure
from evoring.model.files import convert
from evoring.model.search import StopRules

START_WAIT_S = 15.0  # peers that were launched a moment ago need a few seconds
STARTED = {  # by the state before
    "waiting": "The run has started.",
    "running": "The run had been started already.",
    "finished": "The run has finished, and cannot be started again.",
}

Rule = Literal["evaluations", "evaluations_per_peer", "duration_s", "target_fitness"]


def start(run_file: RunFile = None, /, *, target: Target = ANY, json: Json = False) -> None:
    states: list[str] = []

    def begin(client: Client) -> None:
        if not states:  # a later look could see the effect of our own request
            states.append(client.status().state)
        client.start()

    target.insist(run_file, begin, START_WAIT_S)
    print_json({"started": True}) if json else say(STARTED[states[0]])


def stop(run_file: RunFile = None, /, *, target: Target = ANY, json: Json = False) -> None:
    with target.connect(run_file) as client:
        client.stop()
        print_json({"stopping": True}) if json else say("Every peer is asked to finish up.")
        if not json:
            with suppress(Unsure):
                status = client.status()
                say(words.headline(status) if status.state == "finished" else "`evoring status` follows them.")
                for obstacle in words.pressing(status):
                    say(words.advice(obstacle))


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
    changes: dict[str, float | None] = {**dict.fromkeys(remove), **given}

    def read_or_change(client: Client) -> StopRules:
        known = client.status().stop
        return _change_anywhere(client, target.addresses(), changes) if changes else known

    current = target.insist(run_file, read_or_change)
    print_json(current) if json else say(f"The run stops {words.rules(current)}.")


def _change_anywhere(client: Client, addresses: list[str], changes: dict[str, float | None]) -> StopRules:
    """Begins with the peer that has just answered, so that the error is a live peer's."""
    errors: list[EvoringError] = []
    for address in dict.fromkeys([client.address, *addresses]):
        try:
            with Client(client.run, address) as peer:
                return _change_at(peer, changes)
        except (Unsure, InvalidInput) as error:
            errors.append(error)
    raise errors[0]


def _change_at(peer: Client, changes: dict[str, float | None]) -> StopRules:
    """All the rules are replaced, so those of a peer that has missed a change would undo it."""
    has_caught_up, status = peer.this_peer().voting, peer.status()
    if not has_caught_up or any(each.kind == "no_majority" for each in status.obstacles):
        advice = [words.advice(each) for each in status.obstacles if each.kind in words.UNSURE]
        raise Unsure("\n".join([f"{peer.address} has not caught up, and may not know the newest rules", *advice]))
    changed = msgspec.structs.replace(status.stop, **changes)
    peer.set_stop_rules(changed)
    return changed
