"""The clients: plain HTTP, every request recorded."""

import asyncio
import hashlib
import random
import time
from typing import Any

import aiohttp
import msgspec

from blackbox.peers import Peers
from blackbox.record import Call, Launch, Record

TIMEOUT_S = 8
PATHS = {
    "best": "/v1/best",
    "top": "/v1/top?k={k}",
    "partial": "/v1/top?k={k}&partial=true",
    "status": "/v1/status",
    "overview": "/v1/overview?wait_s={wait_s}",
    "peer": "/v1/peer",
    "islands": "/v1/peer/islands",
    "page": "/v1/candidates?{query}",
    "part": "/v1/candidates?{query}",  # of a listing during the run
    "lineages": "/v1/lineages?k={k}",
    "get": "/v1/candidates/{id}",
    "local": "/v1/candidates/{id}?local=true",
    "weights": "/v1/candidates/{id}/weights",
    "submit": "/v1/candidates",
    "varying": "/v1/candidates",  # a submit whose fitness differs each time
}


class Clients:
    def __init__(self, session: aiohttp.ClientSession, peers: Peers, record: Record) -> None:
        self.session, self.peers, self.record = session, peers, record
        self.random = random.Random(record.scenario)
        self.best = 0.0  # the highest score seen
        self.archived: list[str] = []
        self.submitted: list[dict[str, Any]] = []
        self.is_audit = False

    async def call(self, kind: str, slot: int, timeout_s: float = TIMEOUT_S, **request: Any) -> Call:
        """With `due`, the request is a wrong one, and must get one of those statuses."""
        url, start = f"http://{self.peers.http(slot)}{PATHS[kind].format(**request)}", time.time()
        sent = {key: value for key, value in request.items() if key != "due"}
        method, payload = ("POST", sent) if kind in ("submit", "varying") else ("GET", None)
        status, is_audit = 0, self.is_audit
        body: Any = None
        try:
            timeout = aiohttp.ClientTimeout(total=timeout_s)
            async with self.session.request(method, url, json=payload, timeout=timeout) as response:
                raw, status = await response.read(), response.status
            is_bytes = kind == "weights" and status == 200
            body = hashlib.sha256(raw).hexdigest() if is_bytes else msgspec.json.decode(raw)
            body = body["status"] if kind == "overview" and status == 200 else body
        except (aiohttp.ClientError, TimeoutError):
            pass
        call = Call(kind, slot, start, time.time(), status, request, body, is_audit)
        self.record.calls.append(call)
        if status == 200:
            self._note(call)
        return call

    def _note(self, call: Call) -> None:
        if call.kind == "best":
            self.best = max(self.best, self.record.setup.sign * call.body["fitness"])
        elif call.kind == "submit":
            self.archived.append(call.body["id"])
        elif call.kind == "top":
            self.archived += [each["id"] for each in call.body["candidates"][:3] if each.get("archived", True)]
        elif call.kind == "peer" and call.body["id"] is not None and self.peers.current[call.slot].start < call.start:
            self.peers.current[call.slot].peer = call.body["id"]

    async def insist(self, kind: str, slot: int | None = None, **request: Any) -> Call:
        """Repeats what may succeed later, for 15 s."""
        deadline = time.time() + 15
        while True:
            call = await self.call(kind, self.anyone() if slot is None else slot, **request)
            if call.status not in (0, 429, 503) or time.time() > deadline:
                return call
            await asyncio.sleep(0.2)

    def anyone(self) -> int:
        return self.random.choice([slot for slot in self.peers.live() if not self.peers.current[slot].is_wrong] or [0])

    async def submit(self, slot: int, score: float, timeout_s: float = TIMEOUT_S) -> Call:
        structure = {"name": f"submit-{len(self.submitted)}", "f": self.record.setup.sign * score}
        self.submitted.append(structure)
        return await self.call("submit", slot, timeout_s, structure=structure)

    async def submit_poor(self, slot: int, timeout_s: float = TIMEOUT_S) -> Call:
        return await self.submit(slot, -1 - self.random.random(), timeout_s)

    async def fetch(self, candidate: str) -> Call:
        """An entry and its weights."""
        ask = self.insist if self.is_audit else self.call
        entry = await ask("get", self.anyone(), id=candidate)
        if entry.status == 200:
            await ask("weights", self.anyone(), id=candidate, name=entry.body["structure"]["name"])
        return entry

    async def read(self) -> None:
        slot, draw = self.anyone(), self.random.random()
        if draw < 0.15:
            await self.call("top", slot, k=self.record.setup.size if draw < 0.1 else 10)
        elif draw < 0.3:
            await self.call("status", slot)
        elif draw < 0.6 and self.archived:
            await self.fetch(self.random.choice(self.archived))
        else:
            await self.call("best", slot)

    async def write(self) -> None:
        """A new best, a poor structure, or a retry with its keys in another order."""
        slot, draw = self.anyone(), self.random.random()
        if draw < 0.25:
            await self.submit(slot, self.best + self.random.random() / 100)
        elif draw < 0.5 and self.submitted:
            await self.call("submit", slot, structure=dict(reversed(self.random.choice(self.submitted).items())))
        elif (answer := await self.submit_poor(slot)).status == 200:
            for holder, launch in list(self.peers.current.items()):
                if launch.peer in answer.body["holders"] and not launch.may_exit:
                    await self.call("local", holder, id=answer.body["id"], acknowledged=answer.start)

    async def survey(self) -> None:
        await self.call("peer", self.anyone())

    async def greet(self, launch: Launch) -> None:
        """Reads a new process's islands as soon as it has reported, before new work hides what it restored."""
        while self.peers.current[launch.slot] is launch and launch.slot in self.peers.live():
            answer = await self.call("peer", launch.slot)
            if answer.status == 200 and answer.body["restart"]:
                await self.call("islands", launch.slot)
                return
            await asyncio.sleep(0.2 if self.record.setup.peers < 20 else 2)
