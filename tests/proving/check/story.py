"""Builds small histories by hand. A story without further lines is a healthy ring that did nothing."""

from itertools import count

import msgspec
from msgspec.structs import replace

from evoring.peer.membership.config import Config, Phase
from evoring.peer.membership.placement import ring_order
from evoring.proving import history as h
from evoring.proving.check import check, measure


def key(n, segment=0, peers=7):
    """An id whose usual owner is the peer at that position."""
    id = ((segment << 128) // peers + 2**100 + n).to_bytes(16)
    return id.hex()


class Story:
    def __init__(self, peers=7, spare=0, **setup):
        self.peers = peers
        self.order = ring_order(peers)
        defaults = {"cost": "simulated", "weights_bytes": 10, "must_finish": False, "roster": peers}
        self.history = h.History([h.Setup(peers=peers + spare, **defaults | setup)])
        self.pid = {}
        self._numbers = count(1)
        self.config = replace(Config.of_roster(peers), phase=Phase.RUNNING, ring=1).succeeding(Config.unstarted(peers))
        for peer in range(peers):
            self.launch(0, peer, "empty")
            self.report(0.5, peer, "new")
            self.catch_up(0.5, peer)
        self.add(h.Call(0, 0, 0, "start", "", h.NO_ANSWER))
        self.event(0, 0, "decided", config=msgspec.to_builtins(self.config))

    def add(self, item):
        self.history.add(item)

    def event(self, time, peer, name, /, **fields):
        self.add(h.Event(time, peer, self.pid[peer], name, fields))

    def launch(self, time, peer, disk="intact", copied_at=None, boot=None, **launch):
        self.pid[peer] = next(self._numbers)
        self.add(h.Launch(time, peer, self.pid[peer], disk, copied_at, **launch))
        self.event(time, peer, "epoch", epoch=1, digest=self.config.version[1], members=self.peers, joint=False)
        self.event(time, peer, "boot", life=self.pid[peer], boot=boot or self.pid[peer])

    def catch_up(self, time, peer):
        self.event(time, peer, "voting")
        self.event(time, peer, "sure")

    def retire(self, time, peer, at=0):
        self.call(time, at, "retire", argument=str(peer))
        self.event(time, at, "retired", peer=peer)

    def kill(self, time, *peers, how="kill"):
        for peer in peers:
            self.add(h.Exit(time, peer, self.pid[peer], how))

    def wipe(self, time, *peers, down_s=1):
        self.kill(time, *peers)
        for peer in peers:
            self.launch(time + down_s, peer, "empty")

    def report(self, time, peer, outcome, lives=None, state_time=None):
        self.event(
            time, peer, "restart", outcome=outcome, lives=lives or {}, state_time=state_time, life=self.pid[peer]
        )

    def evaluate(self, time, peer, id=None, fitness=1.0, cost_s=1.0):
        id = id or key(10**6 + next(self._numbers))
        self.add(h.Evaluation(time - cost_s, time, peer, self.pid[peer], id, "new", fitness, cost_s))
        return id

    def work(self, begin, end, peer):
        """One evaluation a second. Gives the life that made them."""
        for time in range(begin + 1, end + 1):
            self.evaluate(time, peer)
        return self.pid[peer]

    def archive(self, time, id, holders, fitness=1.0):
        self.evaluate(time - 0.5, holders[0], id, fitness)
        self.event(time, holders[0], "archived", id=id, fitness=fitness, holders=list(holders))

    def call(self, time, peer, operation, candidates=(), *, argument="", status=200, took_s=0.1, **answer):
        argument = argument or ("10" if operation == "top" else "")
        self.add(h.Call(time, time + took_s, peer, operation, argument, status, tuple(candidates), **answer))

    def fault(self, begin, end, kind, **details):
        name = f"fault-{next(self._numbers)}"
        self.add(h.Fault(begin, name, kind, **details))
        self.add(h.Lifted(end, name))

    def cut_off(self, begin, end, *peers, **details):
        rest = tuple(peer for peer in range(self.peers) if peer not in peers)
        self.fault(begin, end, "partition", sides=(peers, rest), **details)

    def pulses(self, begin, end, peer, generation=1):
        for time in range(begin, end + 1, 2):
            self.event(time, peer, "token_pulse", generation=generation, hops=time)

    def audit(self, time, candidates, at=None, unreachable=0):
        self.add(h.Mark(time, "audit"))
        self.add(h.Listing(time + 1, self.order[-1] if at is None else at, tuple(candidates), unreachable))

    def outcome(self, name):
        return check(self.history)[name].outcome

    def evidence(self, name):
        return " | ".join(breach.message for breach in check(self.history)[name].breaches)

    def measure(self, begin, end):
        self.add(h.Mark(begin, "measure_from"))
        self.add(h.Mark(end, "measure_until"))
        return measure(self.history)
