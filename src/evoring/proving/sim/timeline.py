"""Tells a simulation in words. Times are the history's, as in the checker's messages."""

import reprlib
from collections.abc import Collection, Iterator
from math import inf
from typing import Any

import msgspec

from evoring.evaluate.checks import samples
from evoring.peer.membership.config import Config
from evoring.peer.rpc.calls import Envelope, Request, reply_decoder, request_decoder
from evoring.proving import history
from evoring.proving.check.epochs import decided_in
from evoring.proving.sim.world import Simulation

Line = tuple[float, tuple[int, ...], str]  # when, which peers, what

_MILESTONES = {"restart", "renumbered", "token_replaced", "disk_error", "disk_rebuilt", "retired", "done", "finished"}
_MILESTONES |= {"joined", "left", "removed", "continued", "forked", "not_left", "imported"}
_OPERATOR = {"start", "stop", "retire", "recover", "drain", "stop_rules", "continue", "configure"}
_PEERS_NAMED = 12


def timeline(
    simulation: Simulation,
    peers: Collection[int] = (),
    messages: "MessageLog | None" = None,
    since_s: float = 0.0,
    until_s: float = inf,
) -> list[str]:
    """Faults, restarts, milestones and breaches; and for `peers`, every event, evaluation and request."""
    lines = [*_story(simulation), *_details(simulation.history, peers), *(messages.lines if messages else ())]
    lines = sorted((line for line in lines if since_s <= line[0] <= until_s), key=lambda line: line[0])
    merged: list[tuple[float, list[int], str]] = []
    for time, who, what in lines:
        # What many peers do at about the same time is told once.
        alike = next((line for line in merged[-4:] if line[2] == what and time - line[0] < 1.0), None)
        if alike and not peers:
            alike[1].extend(who)
        else:
            merged.append((time, list(who), what))
    return [f"{time:9.3f}  {_names(who):<10}  {what}" for time, who, what in merged]


def _story(simulation: Simulation) -> Iterator[Line]:
    record = simulation.history
    yield simulation.zero_s, (), "-- time zero of the scenario"
    for mark in record.all(history.Mark):
        if mark.name in ("calm", "anew", "audit"):
            yield mark.time, (), f"-- {mark.name}"
    for notice in record.all(history.Notice):
        yield notice.time, (notice.peer,), f"NOTICE: {notice.within_s:g} s"
    for exit in record.all(history.Exit):
        yield exit.time, (exit.peer,), f"DOWN: {exit.how} {exit.error}".rstrip()
    for launch in record.all(history.Launch):
        copied = "" if launch.copied_at is None else f" from {launch.copied_at:.3f}"
        yield launch.time, (launch.peer,), f"LAUNCH: {launch.disk} disk{copied}"
    for fault in record.all(history.Fault):
        yield fault.time, fault.peers, f"FAULT {fault.key}{_particulars(fault)}"
    for lifted in record.all(history.Lifted):
        yield lifted.time, (), f"LIFTED {lifted.key}"
    for skipped in record.all(history.NotApplied):
        yield skipped.time, (), f"NOT APPLIED: {skipped.what}: {skipped.why}"
    for event in record.all(history.Event):
        if event.event == "peer_down":
            yield event.time, (event.fields["peer"],), "accused of being down"
        elif event.event == "decided":
            yield event.time, (event.peer,), _epoch(decided_in(event))
        elif event.event in _MILESTONES:
            yield event.time, (event.peer,), _event(event, brief=True)
    last_status: dict[tuple[str, str], int] = {}
    for call in record.all(history.Call):
        asked = call.operation, call.argument
        if call.operation in _OPERATOR and call.status not in (history.NO_ANSWER, last_status.get(asked)):
            last_status[asked] = call.status if call.status != history.OK else history.NO_ANSWER
            yield call.end, (call.peer,), _call(call)
    for error in simulation.errors:
        yield simulation.ended_s, (), f"!! {error.splitlines()[0]}"
    for verdict in () if simulation.errors else simulation.report.verdicts:
        for breach in verdict.breaches[:5]:
            yield breach.time, tuple(breach.peers), f"!! {verdict.name}: {breach.message}"


def _details(record: history.History, peers: Collection[int]) -> Iterator[Line]:
    for event in record.all(history.Event):
        if event.peer in peers and (event.event not in {*_MILESTONES, "decided"} or event.event == "restart"):
            yield event.time, (event.peer,), _event(event, brief=False)
    for evaluation in record.all(history.Evaluation):
        if evaluation.peer in peers:
            what = f"evaluated {evaluation.id[:8]} ({evaluation.kind}): {evaluation.fitness}"
            yield evaluation.end, (evaluation.peer,), what
    for call in record.all(history.Call):
        if call.peer in peers and call.operation not in _OPERATOR:
            yield call.end, (call.peer,), _call(call)


def _particulars(fault: history.Fault) -> str:
    if fault.sides:
        return ": " + (" cannot send to " if fault.one_way else " | ").join(_names(side) for side in fault.sides)
    return (f", loss {fault.loss:g}" if fault.loss else "") + (f", up to {fault.delay_s:g} s" if fault.delay_s else "")


def _epoch(config: Config) -> str:
    kinds = {"voters": config.voters, "joining": config.staying - config.voters}
    kinds["leaving"] = config.everyone - config.staying
    who = (f"{kind} {_names(list(mask))}" for kind, mask in kinds.items() if mask)
    rules = (f"{name}={value}" for name, value in (config.settings | (msgspec.to_builtins(config.stop) or {})).items())
    return "; ".join([f"EPOCH {config.epoch}: {config.phase.name.lower()}", *who, *rules])


def _event(event: history.Event, brief: bool) -> str:
    fields = event.fields
    if brief and event.event == "restart":
        restored = fields["state_time"] is not None
        state = f" with {fields['evaluations']} evaluations as of {fields['state_time']:.3f}" if restored else ""
        return f"restart: {fields['outcome']}{state}"
    return " ".join([event.event, *(f"{key}={_short.repr(value)}" for key, value in fields.items())])


def _call(call: history.Call) -> str:
    answer = call.message or " ".join(f"{id[:8]}={fitness:g}" for id, fitness in call.candidates[:3])
    return (
        f"{call.operation} {call.argument[: 60 if call.operation in _OPERATOR else 8]}".rstrip()
        + f" -> {call.status or 'no answer'} {answer}".rstrip()
    )


def _names(peers: Collection[int]) -> str:
    peers = set(peers)
    if len(peers) > _PEERS_NAMED:
        return f"{len(peers)} peers"
    return ",".join(map(str, sorted(peers)))


class MessageLog:
    """A tap that keeps, decoded, what some peers send and are sent within a span of time."""

    def __init__(self, peers: Collection[int], since_s: float = 0.0, until_s: float = inf) -> None:
        self.lines: list[Line] = []
        self._peers = peers
        self._span = (since_s, until_s)
        self._kinds = {kind.__name__: kind for kind in _subclasses(Request)}
        self._asked: dict[int, type[Request[Any]]] = {}

    def __call__(self, time: float, sender: int, receiver: int | None, payload: bytes, fate: str) -> None:
        if sender not in self._peers and receiver not in self._peers:
            return
        if payload.startswith(samples.MARK):  # the check of a machine shares the network, and uses no envelope
            return
        envelope = msgspec.msgpack.decode(payload, type=Envelope)
        if envelope.kind:
            self._asked[envelope.call] = self._kinds[envelope.kind]
        if self._span[0] <= time <= self._span[1] and (kind := self._asked.get(envelope.call)):
            body = _short.repr((request_decoder if envelope.kind else reply_decoder)(kind)(envelope.body))
            what = body if envelope.kind else f"reply to {kind.__name__}: {body}"
            self.lines.append((time, (sender,), f"-> {receiver} [{fate}, {len(payload)} B] {what}"))


def _subclasses(kind: type[Request[Any]]) -> Iterator[type[Request[Any]]]:
    for subclass in kind.__subclasses__():
        yield subclass
        yield from _subclasses(subclass)


class _Short(reprlib.Repr):
    def __init__(self) -> None:
        super().__init__()
        self.maxstring = 160

    def repr_bytes(self, value: bytes, level: int) -> str:
        return f"x{value[:4].hex()}" + (f"..{len(value)}" if len(value) > 4 else "")

    def repr_instance(self, value: Any, level: int) -> str:
        if isinstance(value, msgspec.Raw):
            return self.repr1(msgspec.msgpack.decode(value), level)
        if isinstance(value, msgspec.Struct) and level > 0:
            fields = (f"{name}={self.repr1(getattr(value, name), level - 1)}" for name in value.__struct_fields__)
            return f"{type(value).__name__}({', '.join(fields)})"
        return super().repr_instance(value, level)


_short = _Short()
