"""Finding and listing entries."""

import asyncio

from msgspec.structs import replace

from evoring.model.errors import NotFound
from evoring.peer.archive.listing import Listing
from evoring.peer.archive.lookup import Lookup, Sightings
from evoring.peer.membership import peerset
from evoring.peer.rpc import calls
from evoring.proving.faults import Kill
from evoring.proving.history import OK, Call
from evoring.proving.scenario import Load
from evoring.proving.sim import simulate
from tests.peer.watched import calm, watch


def test_repeated_gets_cost_few_messages_and_follow_a_crash():
    scenario = calm(peers=5, duration_s=16, faults=(Kill(at_s=8, for_s=8, victims=(2,)),))
    reads, asked = Load(per_second=100, best=0, top=0.002, get=0.998, submit=0, zipf=1), []

    def tap(time, sender, receiver, payload, fate):
        asked.append(calls._decode_envelope(payload).kind == "Describe")

    run = simulate(replace(scenario, clients=reads), tap=tap)
    assert run.passed, run.failure
    gets = [call for call in run.history.all(Call) if call.operation == "get" and call.status == OK]
    assert sum(asked) < len(gets) / 2
    assert any(2 in call.holders for call in gets)
    assert not any(2 in call.holders for call in gets if 10 < call.begin - run.zero_s < 16)


def test_a_listing_waits_for_a_live_peer_whose_answer_is_slow(monkeypatch):
    answer = Listing._on_ask_page

    def answer_late(listing, query, sender):
        return asyncio.sleep(1.2 * (listing._ctx.me != sender and listing._ctx.me < 2), answer(listing, query, sender))

    monkeypatch.setattr(Listing, "_on_ask_page", answer_late)
    pages = [call for call in watch(calm(duration_s=2)).history.all(Call) if call.operation == "page"]
    assert pages and not any(call.unreachable for call in pages)


def test_an_entry_that_its_last_holder_drops_during_the_search_is_not_found(monkeypatch):
    who_holds, claims, answers = Lookup._on_who_holds, [Sightings(peerset.pack(peerset.of([1])), b"", b"")], []

    def hold_it_once(lookup, query, sender):
        return claims.pop() if claims and lookup._ctx.me == 1 else who_holds(lookup, query, sender)

    async def get(machine):
        try:
            await machine.request("get", "ab" * 16)
        except Exception as error:
            answers.append(type(error))

    def look(stage, machines):
        if round(stage.now()) == 8:
            stage.loop.create_task(get(machines[0]))

    monkeypatch.setattr(Lookup, "_on_who_holds", hold_it_once)
    watch(calm(4, warm_up=2, duration_s=8, settle_s=0), look)
    assert answers == [NotFound] and not claims
