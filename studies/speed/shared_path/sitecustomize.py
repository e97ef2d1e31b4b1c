"""A trial, in the real peer, of workers that select, breed, evaluate and insert through shared memory.

    python -m studies.speed.cheap free 1ms --path studies/speed/shared_path

Once the islands are full, the peer posts no more orders. Workers keep their guards and their spool. The peer keeps the
claims, the history, the leaders, the commits and the copies, and reads the islands off the table before each commit.
It has no failures, budget, restart, lineages, sheltered islands or wide island, so a whole version would be slower.

BATCH children are bred at once, and AHEAD batches wait for their verdicts. With BATCH=1 AHEAD=0 a child is evaluated
as soon as it is bred, and claimed meanwhile. BATCH=0 changes nothing, but gives the wide island all the children.
"""

import bisect
import fcntl
import gc
import itertools
import math
import mmap
import os
import socket
import struct
import sys
import time
from collections import deque
from random import Random

BATCH, AHEAD = int(os.environ.get("BATCH", 32)), int(os.environ.get("AHEAD", 2))
ISLANDS, POPULATION, TOURNAMENT, SLOT_BYTES, SEEN = 4, 200, 8, 1024, 1 << 16
MEMBERS, LENGTH = ISLANDS * POPULATION, struct.Struct("I")


class Table:
    """Scores and places, worst first. A place is a slot, plus MEMBERS for each record that the slot has had."""

    def __init__(self, peer_pid):
        self.path = f"{os.environ['TMPDIR']}/table-{peer_pid}"
        self.file = os.open(self.path, os.O_RDWR | os.O_CREAT)
        os.ftruncate(self.file, size := 8 + (16 + SLOT_BYTES) * MEMBERS + 8 * SEEN)
        self.map = mmap.mmap(self.file, size)
        view, self.slots_at = memoryview(self.map), 16 * MEMBERS + 8 + 8 * SEEN
        self.scores, self.places = view[: 8 * MEMBERS].cast("d"), view[8 * MEMBERS : 16 * MEMBERS].cast("q")
        self.is_open = view[16 * MEMBERS : 16 * MEMBERS + 8].cast("q")
        self.seen = view[16 * MEMBERS + 8 : self.slots_at].cast("Q")  # lossy, so it needs no lock

    def __enter__(self):
        fcntl.flock(self.file, fcntl.LOCK_EX)

    def __exit__(self, *_):
        fcntl.flock(self.file, fcntl.LOCK_UN)

    def add(self, island, score, encoded):
        low = island * POPULATION
        if (at := bisect.bisect(self.scores, score, low, low + POPULATION) - 1) >= low:
            place, size = self.places[low] + MEMBERS, 8 * (at - low)
            self.map.move(8 * low, 8 * low + 8, size)
            self.map.move(8 * (MEMBERS + low), 8 * (MEMBERS + low) + 8, size)
            self.scores[at], self.places[at] = score, place
            start = self.slots_at + place % MEMBERS * SLOT_BYTES
            self.map[start : start + 4 + len(encoded)] = LENGTH.pack(len(encoded)) + encoded

    def read(self, place):
        start = self.slots_at + place % MEMBERS * SLOT_BYTES + 4
        return self.map[start : start + LENGTH.unpack_from(self.map, start - 4)[0]]


def patch_the_worker():
    import msgspec

    from evoring.evaluate import problem, protocol
    from evoring.evaluate.watch.working_folder import Kind
    from evoring.evaluate.workers import worker
    from evoring.evaluate.workers.channel import Taker
    from evoring.model.record import Record, Subject

    encode, decode_record = protocol.encode, msgspec.msgpack.Decoder(Record).decode
    work, wait, workers = worker.Worker.work, Taker.wait, []

    def wait_or_grow(taker):
        self, table = workers
        while not taker._readable.poll(20):
            if table.is_open[0]:
                grow(self, table)
        wait(taker)

    def grow(self, table):
        link = socket.socket(socket.AF_UNIX)
        link.connect(f"{table.path}.socket")
        replies, rng, cache, batches, winners = link.makefile("rb"), Random(), {}, deque(), []
        draw, power, size, seen, scores = rng.random, 1 / TOURNAMENT, POPULATION - 1e-9, table.seen, table.scores
        channel, inputs, floor, rows, job, unread = self._channel, self._inputs, math.inf, [], 1 << 50, 0

        def parent(place):
            if len(cache) > 2000:
                cache.clear()
            found = cache[place] = problem.Parent(decode_record(table.read(place)))
            return found

        for turn in itertools.count():
            while channel.has_request():
                self._answer_between_jobs(channel.read())
            families, places, cached = [], table.places, cache.get
            with table:
                for winner in winners:
                    table.add(*winner)
                for at in range(turn * BATCH, (turn + 1) * BATCH):
                    low = at % ISLANDS * POPULATION
                    one, other = int(size * draw() ** power), int(size * draw() ** power)
                    one, other = places[low + max(one, other)], places[low + min(one, other)]
                    families.append((at % ISLANDS, [cached(one) or parent(one), cached(other) or parent(other)]))
            winners, children = [], []
            self._mark_output()
            inputs.enter(Kind.BREEDING)
            for island, parents in families:
                channel.words[protocol.RUNNING_JOB] = job = job + 1
                id, structure, _ = problem.child_of(self._problem, rng, parents)
                self._after_user_code()
                if seen[(key := int.from_bytes(id[:8])) % SEEN] != key:
                    seen[key % SEEN] = key
                    children.append((id, structure, parents, island))
            self._end_call(has_failed=False)
            if not children:
                continue
            frame = encode(([each[0] for each in children], rows))
            link.sendall(LENGTH.pack(len(frame)) + frame)
            batches.append(children)
            rows, refused, unread = [], (), unread + 1
            if len(batches) <= AHEAD:
                continue
            if AHEAD or unread > 1:  # without AHEAD, this is the verdict on the child before
                unread -= 1
                refused, floor = msgspec.msgpack.decode(replies.read(LENGTH.unpack(replies.read(4))[0]))
            for id, structure, parents, island in batches.popleft():
                if id in refused:
                    continue
                bar = min(scores[island * POPULATION], floor)
                made = self._evaluate(job := job + 1, id, structure, parents, bar, True)
                first, second = parents
                subject = Subject(structure, (first.id, second.id), first.lineage, made.began)
                self._spool.append(encode(msgspec.structs.replace(made, subject=subject)))
                channel.progress[protocol.MADE] = 0
                self._leak_watch.leaks(made.seconds)
                if made.record:
                    winners.append((island, made.fitness, encode(made.record)))
                leader = made.record if made.fitness > floor else None
                rows.append((id, structure, made.fitness, made.began, made.seconds, *subject.parents, first.lineage, leader))

    def begin(self):
        workers.extend([self, Table(os.environ.get("EVORING_PEER_PID"))])
        work(self)

    worker.Worker.work, Taker.wait = begin, wait_or_grow


def patch_the_peer():
    import asyncio

    import msgspec

    from evoring.model.record import Record
    from evoring.peer.orders import Evaluate, Evaluated
    from evoring.peer.search.breeder import Breeder

    class Named(msgspec.Struct, gc=False):
        id: bytes
        digest: str
        lineage: str

    row = tuple[bytes, bytes, float, float, float, bytes, bytes, str, Record | None]
    decode, encode = msgspec.msgpack.Decoder(tuple[list[bytes], list[row]]).decode, msgspec.msgpack.encode
    decode_record, run = msgspec.msgpack.Decoder(Record).decode, Breeder.run

    async def take_over(self):
        state, islands, table, waiting, taken = self._state, self._state.islands, Table(os.getpid()), {}, set()
        while len(islands.records) < MEMBERS or not state.outbox.floor_score > -math.inf:
            await asyncio.sleep(0.1)
        self.rest(True)
        while state.children or self._breeding.jobs:
            state.inherited.clear()
            if not (self._evaluating or self._breeding.jobs or self._claimant._asked):
                state.children.clear()
            await asyncio.sleep(0.02)
        for slot in range(MEMBERS):
            table.scores[slot], table.places[slot] = -math.inf, slot
        for at, record in enumerate(list(islands.records.values())):
            table.add(at % ISLANDS, record.fitness, encode(record))
        snapshot, add_migrant = self._replicator._take_snapshot, state.add_migrant

        def take_snapshot(holders):
            with table:
                new = [(place, table.read(place)) for place in table.places if place not in taken]
                taken.clear()
                taken.update(table.places)
            for place, encoded in new:
                islands.add(place % MEMBERS // POPULATION, decode_record(encoded))
            return snapshot(holders)

        def add_to_the_table(record, *more):
            if record.id not in islands:
                with table:
                    table.add(0, record.fitness, encode(record))
            add_migrant(record, *more)

        def on_verdicts(granted, refused):
            for id in (*granted, *refused):
                if claims := waiting.get(id):
                    batch = claims.pop(0)
                    batch[0] -= 1
                    batch[1] += [id] * (id in refused)
                    if not claims:
                        del waiting[id]
                    while not batch[0] and batch[2] and not batch[2][0][0]:
                        frame = encode((batch[2].popleft()[1], state.outbox.bar()))
                        batch[3].write(LENGTH.pack(len(frame)) + frame)

        def take(frames):
            ids, rows = [], []
            for batches, writer, (new, made) in frames:
                batches.append(batch := [len(new), [], batches, writer])
                for id in new:
                    waiting.setdefault(id, []).append(batch)
                ids += new
                rows += made
            frames.clear()
            self._claimant.claim(state.new_number(), ids, can_wait=False)
            if rows:
                ids, structures, fitness, began, seconds, ones, others, lineages, leaders = zip(*rows, strict=True)
                parents = list(zip(*(map(Named, each, lineages, lineages) for each in (ones, others)), strict=True))
                kept = {at: each for at, each in enumerate(leaders) if each}
                output = Evaluated(0, fitness, began, seconds, {}, kept)
                self._outcomes._count(Evaluate(0, ids, structures, parents, (), peer=self._ctx.me), output)
                self._outcomes._post(ids, [()] * len(ids), output)
                state.note_finished(ids)
                self._replicator.changed()
                self._migration.now_and_then(len(ids))
                self._on_progress()

        async def serve(reader, writer):
            batches = deque()
            while True:
                frame = await reader.readexactly(LENGTH.unpack(await reader.readexactly(4))[0])
                if not frames:
                    asyncio.get_running_loop().call_later(0.002 * bool(AHEAD), take, frames)
                frames.append((batches, writer, decode(frame)))

        frames = []
        self._replicator._take_snapshot, state.add_migrant = take_snapshot, add_to_the_table
        self._claimant._on_verdicts = on_verdicts
        server = await asyncio.start_unix_server(serve, f"{table.path}.socket")
        table.is_open[0] = 1
        await server.serve_forever()

    async def begin(self):
        self._ctx.spawn(take_over(self))
        await run(self)

    Breeder.run = begin


gc.disable()
if "peer" in sys.orig_argv and not BATCH:
    from evoring.peer.search.wide import WideIsland

    WideIsland.share = 1.0
elif "peer" in sys.orig_argv:
    patch_the_peer()
elif BATCH and "evoring.evaluate.workers.worker_main" in sys.orig_argv:
    patch_the_worker()
gc.enable()
