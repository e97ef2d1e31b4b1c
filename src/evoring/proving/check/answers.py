"""Right answers: whatever the ring shows is what the fitness function gave."""

from collections.abc import Iterator
from functools import cache
from itertools import pairwise
from math import inf

from evoring.proving.check.facts import Facts
from evoring.proving.check.verdict import Breach, Verdict, verdict
from evoring.proving.history import Call, Evaluation, Listing, WrongMachine, digest
from evoring.proving.workload import weights_of

SERVER_BUG = "this peer met a bug"  # how an HTTP 500 begins; a client sees it as a peer that is unsure


def check_answers(facts: Facts) -> Verdict:
    kinds = (_fitness, _identity, _weights, _order, _islands, _refusals, _wrong_machines)
    return verdict(
        "answers",
        "every answer is what the fitness function gave",
        (breach for kind in kinds for breach in kind(facts)),
        exercised=bool(facts.shown),
        summary=f"{len(facts.shown):,} candidates shown; {len(facts.answered('weights')):,} weights read",
    )


def _fitness(facts: Facts) -> Iterator[Breach]:
    for time, peer, id, fitness in facts.sightings():
        given = facts.shown[id]
        gave = [each.fitness for each in given if each.end <= time + facts.skew_s + 0.001]
        if fitness not in gave and (given or not facts.setup.aged):
            yield facts.breach(time, peer, f"showed {id} with fitness {fitness}; its evaluations had given {gave}")


def _wrong_machines(facts: Facts) -> Iterator[Breach]:
    for machine in facts.history.all(WrongMachine):
        if not machine.was_refused:
            yield facts.breach(machine.time, machine.peer, "had a machine beside it let in with another fitness")


def _identity(facts: Facts) -> Iterator[Breach]:
    for call in facts.answered("best", "get", "submit"):
        id = call.candidates[0][0]
        if call.argument and call.argument != id:
            yield facts.breach(call.end, call.peer, f"answered {call.operation} of {call.argument} with {id}")
        if call.proof and call.proof != id:
            yield facts.breach(call.end, call.peer, f"showed {id} with the structure of {call.proof}")


def _weights(facts: Facts) -> Iterator[Breach]:
    right = cache(lambda id: digest(weights_of(bytes.fromhex(id), facts.setup.weights_bytes)))
    for call in facts.answered("weights"):
        logged = {each.weights for each in facts.results_of(call.argument) if each.weights}
        if call.proof not in (logged or {right(call.argument)}):
            yield facts.breach(call.end, call.peer, f"gave weights for {call.argument} that its evaluation never made")


def _order(facts: Facts) -> Iterator[Breach]:
    for call in facts.answered("top"):
        if any((later - earlier) * facts.sign > 0 for (_, earlier), (_, later) in pairwise(call.candidates)):
            yield facts.breach(call.end, call.peer, "gave a top that is not best first")
    for listing in facts.history.all(Listing):
        if any(later < earlier for (earlier, _), (later, _) in pairwise(listing.candidates)):
            yield facts.breach(listing.time, listing.peer, "gave pages that are not in the order of their ids")


def _islands(facts: Facts) -> Iterator[Breach]:
    population = max(facts.values_of("islands.population", facts.setup.population))
    for call in facts.answered("islands"):
        for number, island in enumerate(call.islands):
            distinct = len({id for id, _ in island})
            if distinct < len(island) or distinct > population:
                message = f"has {len(island)} members in island {number}, {distinct} of them distinct"
                yield facts.breach(call.end, call.peer, f"{message}; the population is {population}")


def _refusals(facts: Facts) -> Iterator[Breach]:
    for call in facts.history.all(Call):
        if call.message.startswith(SERVER_BUG):
            yield facts.breach(call.end, call.peer, f"answered {call.operation} with: {call.message}")
    refused = [call for call in facts.calls("submit") if call.status == 422]
    failed = {each.id for each in facts.history.all(Evaluation) if facts.score(each) == -inf} if refused else set()
    for call in refused:
        if call.argument[: facts.id_digits] not in failed:
            yield facts.breach(call.end, call.peer, f"said that {call.argument} failed, but no evaluation of it did")
