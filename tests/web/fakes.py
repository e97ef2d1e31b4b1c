"""A stand-in for a peer, and a real server around it on a thread of its own."""

import asyncio
import contextlib
import http.client
import json
import math
import random
import socket
import threading
import time
from collections import Counter

import msgspec
import uvloop
from msgspec.structs import replace

from evoring.model import views
from evoring.model.candidate import Result, parse_id, structure_id
from evoring.model.errors import NotFound
from evoring.model.record import seal
from evoring.model.search import Run, StopRules
from evoring.web.server import serve
from evoring.web.tls import certificate_for

PAGE = 7


def make_run(peers=600, name="one"):
    secret = f"secret-{name}"
    certificate = certificate_for(secret, name)
    return Run(run_id=name, peers=peers, api_token=f"token-{name}", secret=secret, certificate=certificate)


class FakeApi:
    """Holds an archive in memory. `error` is raised by every call, and `delay_s` comes before each."""

    def __init__(self, peers=600, entries=20):
        self.peers = peers
        self.is_finished = False
        self.calls = []
        self.error = None
        self.delay_s = 0
        self.blob = random.Random(0).randbytes(25_000)
        self.entries = {}
        self.obstacles = []
        self.failed = []
        self.exact_to = 1000
        self.changes = {}  # to the status
        self.down = list(range(5, peers, 37))
        for index in range(entries):
            self.add({"cell": "gru", "layers": [16 + index, 8], "lags": index % 4}, index / 50)
        self.members = [self._member(id) for id in random.Random(1).sample(range(peers), peers)]
        self.samples = [views.Sample(t * 60.0, t * 40_000, 0.38 * (1 - math.exp(-t / 50)), 4e4) for t in range(300)]

    def add(self, structure, fitness, metrics=None):
        id = structure_id(structure).hex()
        self.entries[id] = views.Entry(
            id, fitness, True, structure, metrics or {"error": 1 - fitness}, [], None, [0, 1, 2]
        )
        return self.entries[id]

    def fail(self, error):
        self.failed.append(views.Failure(error, 1, time.time(), 1, {1: 1}, f"Traceback\n{error}", "ab" * 16, [error]))
        self.changes |= {"failures": len(self.failed), "failure_causes": (views.Cause(error, 1, time.time()),)}

    def _member(self, id):
        outcome = {3: "resumed", 11: "recovered"}.get(id % 23, "lost" if id == 8 else "new")
        started = time.time() - (17_940 if outcome == "new" else id * 7)
        return views.Member(
            id, f"10.0.0.{id % 250}:7000", id not in self.down, False, False, 19_933, 0, outcome, started
        )

    async def _note(self, *call):
        self.calls.append(call)
        if self.delay_s:
            await asyncio.sleep(self.delay_s)
        if self.error:
            raise self.error

    def _ranked(self):
        ranked = (views.Listed(entry.id, entry.fitness, True) for entry in self.entries.values())
        return sorted(ranked, key=lambda each: -each.fitness)

    def _entry(self, id):
        if parse_id(id).hex() not in self.entries:
            raise NotFound("no such candidate", (4, 5))
        return self.entries[id]

    async def ticket(self, min_peers=None):
        return views.Ticket("1@here")

    async def start(self, min_peers=None, ticket=None):
        await self._note("start", min_peers)

    def revision(self):
        return 0, 0.0

    async def stop(self, revision=None, id=None):
        await self._note("stop")

    async def retire(self, *peers, revision=None):
        await self._note("retire", *peers)

    async def drain(self, *peers, revision=None):
        await self._note("drain", *peers)

    async def recover(self, confirmed=False, revision=None):
        await self._note("recover", confirmed)
        return views.Recovery([], list(range(self.peers)), confirmed)

    async def set_stop_rules(self, rules, confirmed=False, revision=None, id=None):
        await self._note("set_stop_rules", rules, confirmed)

    async def change_stop_rules(self, patch, confirmed=False, revision=None, id=None):
        await self._note("change_stop_rules", patch, confirmed)

    async def resume(self, patch, revision=None, id=None):
        await self._note("resume", patch)

    async def configure(self, settings, revision=None, id=None):
        await self._note("configure", settings)

    async def best(self):
        await self._note("best")
        entry = max(self.entries.values(), key=lambda each: each.fitness)
        return views.Best(entry.id, entry.fitness, entry.structure)

    async def winner(self):
        best = await self.best()
        return views.Winner(best.id, best.structure, best.fitness, 0.0, 0)

    def with_best(self, status, best):
        return msgspec.structs.replace(status, best=best and views.Ranked(best.id, best.fitness))

    async def top(self, k, partial=False):
        await self._note("top", k)
        return views.Top(self._ranked()[:k], 0, self.exact_to)

    async def front(self, partial=False):
        return views.Elites([], 0, not partial)

    niches = front

    async def lineages(self, k):
        await self._note("lineages", k)
        return views.Lineages([views.LineageBest(e.id, e.fitness, e.id, True) for e in self._ranked()[:k]], 0)

    async def page(self, after, partial=False):
        await self._note("page", after)
        rest = sorted((each for each in self._ranked() if each.id > (after or "")), key=lambda each: each.id)
        return views.Page(rest[:PAGE], 0, rest[PAGE - 1].id if len(rest) > PAGE else None)

    async def full_page(self, after, partial=False):
        page = await self.page(after)
        entries = (self.entries[each.id] for each in page.candidates)
        described = [
            views.Described(e.id, e.fitness, True, e.structure, e.metrics, e.parents, e.origin) for e in entries
        ]
        return views.FullPage(described, page.unreachable, page.next)

    async def get(self, id, local=False):
        await self._note("get", id, local)
        return self._entry(id)

    async def weights(self, id, local=False):
        await self._note("weights", id, local)
        self._entry(id)
        return self.blob

    async def record(self, id, local=False):
        await self._note("record", id, local)
        entry = self._entry(id)
        structure, result = msgspec.json.encode(entry.structure), Result(entry.fitness, self.blob)
        return seal(bytes.fromhex(id), structure, (), result)

    async def record_naming(self, name, ref, peer):
        raise NotFound("it has no bundles")

    async def part_of(self, record, offset, size):
        raise NotFound("it has no bundles")

    async def submit(self, structure):
        await self._note("submit", structure)
        entry = self.add(structure, -1.0)
        return views.Acknowledged(entry.id, entry.fitness, entry.holders)

    async def status(self, read_best=True, of_a_member=False):
        await self._note("status", read_best)
        status = views.Status(
            state="running",
            peer=0,
            peers=self.peers,
            up=self.peers - len(self.down),
            down=self.down,
            not_done=list(range(self.peers)),
            retired=[],
            evaluations=11_960_000,
            failures=3,
            evaluations_per_minute=40_000.0,
            elapsed_s=17_940.0,
            remaining_s=1_796_460.0,
            direction="maximize",
            stop=StopRules(duration_s=1_814_400),
            stop_reason=None,
            copies=3,
            missing_copies=2,
            floor=0.1,
            leaders=1000,
            token=views.TokenSighting(2, 91_000, self.peers // 3, time.time() - 1),
            best=self._ranked()[0] if read_best and self.entries else None,
            obstacles=self.obstacles,
            epoch=4,
            members=tuple(range(self.peers)),
            margin=(self.peers - 1) // 2 - len(self.down),
            counts_age_s=1.2,
            restarts=views.Restarts(dict(Counter(each.outcome for each in self.members if each.outcome)), 0, 1, 1.0),
        )
        return replace(status, **self.changes)

    async def wait_for_finish(self, timeout_s):
        await asyncio.sleep(timeout_s)

    async def this_peer(self):
        self.calls.append(("this_peer",))
        report = views.RestartReport("new", None, 0, "first start", 1, {}, None)
        sent = {"deltas": 1, "repair": 2, "archive": 3, "control": 4}
        return views.ThisPeer(0, 1, True, False, 100, 0, False, [1, 2], report, 0, 20, 500_000, 0, 3, sent, 9)

    async def islands(self):
        await self._note("islands")
        return views.Islands([self._ranked()])

    async def history_sizes(self, peer):
        await self._note("history_sizes", peer)
        return {}

    async def history(self, peer, pattern):
        await self._note("history", peer, pattern)
        return {"failures": msgspec.json.encode(self.failed)} if peer == 1 and self.failed else {}

    async def files_of_the_call(self, peer):
        await self._note("files_of_the_call", peer)
        return msgspec.msgpack.encode({})

    async def holdings(self, peer, refs, with_all_keys=False):
        await self._note("holdings", peer, refs)
        return msgspec.msgpack.encode([])

    async def ring(self, of_a_member=False):
        await self._note("ring")
        return views.Ring(self.members, self.samples)


class Served:
    def __init__(self, api, run, port):
        self.api, self.run, self.port = api, run, port
        self.address = f"127.0.0.1:{port}"
        self.head = f"Host: x\r\nAuthorization: Bearer {run.api_token}\r\n".encode()

    def connect(self):
        return socket.create_connection(("127.0.0.1", self.port), timeout=20)

    def ask(self, method, path, body=None, headers=None):
        """One request on a new connection. Gives the status, and the body as JSON if it is that."""
        headers = {"Authorization": f"Bearer {self.run.api_token}"} if headers is None else headers
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port, timeout=20)) as connection:
            connection.request(method, path, body, headers)
            return parse(connection.getresponse())


def parse(response):
    body = response.read()
    return response.status, json.loads(body) if response.getheader("Content-Type") == "application/json" else body


def read_answer(sock):
    response = http.client.HTTPResponse(sock)
    response.begin()
    return parse(response)


@contextlib.contextmanager
def serving(api, run, port=0):
    """Serve on a thread. Anything that reaches the loop's exception handler fails the test."""
    sock = socket.create_server(("127.0.0.1", port))
    served = Served(api, run, sock.getsockname()[1])
    served.loop = uvloop.new_event_loop()
    stop, unhandled = asyncio.Event(), []
    served.loop.set_exception_handler(lambda _, context: unhandled.append(context))

    async def main():
        async with serve(api, run, sock):
            await stop.wait()

    thread = threading.Thread(target=served.loop.run_until_complete, args=(main(),))
    thread.start()
    try:
        yield served
    finally:
        served.loop.call_soon_threadsafe(stop.set)
        thread.join()
        served.loop.close()
    assert not unhandled
