"""Earlier results of the run that a machine can be asked to reproduce, and how a newcomer gets them from the ring.

The exchange needs no membership, so it runs beneath the peer: `Exchange` is the peer's Network port, and keeps back
the payloads that are its own.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Sequence

import msgspec

from evoring.evaluate.checks.figures import without_violation
from evoring.evaluate.workers.culprits import Attempts
from evoring.model.baseline import Baseline
from evoring.model.candidate import Result
from evoring.model.record import Bundle, Record, seal
from evoring.peer.ports import Network

FIRST = 2
BEST = 3
SAMPLE_BYTES = 12_000_000  # so that all of them fit one message
PINNED_BYTES = 200_000_000  # of one sample's bundles. A larger sample is of use only while the peer has them anyway
FETCH_S = 10.0
MARK = b"\xc1"  # begins no MessagePack value, and so no message of the peer's

Sample = tuple[Record, ...]  # a result, then the parents that it was evaluated with


class Samples(msgspec.Struct, array_like=True):
    """Each was evaluated once, and may be a fluke. So there are several of a kind, and one that agrees is enough."""

    first: list[Sample] = []  # typical of the run
    best: list[Sample] = []  # best first
    seconds: float = 0.0  # that the first took
    are_resumable: bool = False  # evaluations use `trial()`, and so may outlast their machines

    @property
    def are_enough(self) -> bool:
        return len(self.first) >= FIRST

    def bundles(self) -> list[Bundle]:
        """Those that are kept for them."""
        small = (sample for sample in (*self.first, *self.best) if _bundled_bytes(sample) <= PINNED_BYTES)
        return list(dict.fromkeys(bundle for sample in small for record in sample if (bundle := record.bundle)))

    def bar(self, sign: float) -> float:
        """Only a higher score is kept."""
        return self.best[-1][0].fitness * sign if len(self.best) == BEST else -math.inf

    def add(self, sample: Sample, sign: float, seconds: float = 0.0) -> bool:
        """Whether it was kept."""
        if sample[0].fitness * sign <= self.bar(sign):
            return False
        is_known = any(each[0].id == sample[0].id for each in self.best)
        if not is_known and _size(sample) > SAMPLE_BYTES:
            sample = (_without_weights(sample[0]), *sample[1:])
        if is_known or _size(sample) > SAMPLE_BYTES:
            return False
        self.seconds = self.seconds or seconds
        if _bundled_bytes(sample[1:]) == 0 or _bundled_bytes(sample) <= PINNED_BYTES:
            self.first = [*self.first, sample][:FIRST]
        self.best = sorted([*self.best, sample], key=lambda each: -each[0].fitness * sign)[:BEST]
        return True

    def drop_violations(self) -> bool:
        """From the typical ones, once violations have been seen to vary. Whether there were any."""
        if had_any := any(sample[0].violation for sample in self.first):
            self.first = [(_as_feasible(result), *parents) for result, *parents in self.first]
        return had_any


def _size(sample: Sample) -> int:
    return sum(len(record.body) for record in sample)


def _bundled_bytes(sample: Sample) -> int:
    return sum(bundle.size for record in sample if (bundle := record.bundle))


def _without_weights(record: Record) -> Record:
    body = record.open()
    return seal(record.id, body.structure, body.parents, Result(record.fitness), body.origin, body.traits)


def _as_feasible(record: Record) -> Record:
    body = record.open()
    result, traits = Result(record.fitness, body.weights, body.metrics), without_violation(body.traits)
    return seal(record.id, body.structure, body.parents, result, body.origin, traits, body.bundle)


class Ask(msgspec.Struct, array_like=True, tag=0):
    asker: str
    asked: str  # as the asker knows it
    for_samples: bool


class Answer(msgspec.Struct, array_like=True, tag=1):
    asked: str
    hashes: tuple[str, ...]  # with which this peer has passed
    has_samples: bool
    samples: Samples | None = None
    files: dict[str, str] = {}  # see `Passes`
    is_evaluating: bool = False


class News(msgspec.Struct, array_like=True, tag=3):
    """See `shifts`. It is answered if it asks, or if the receiver knows more."""

    sender: str
    baseline: Baseline
    asks: bool


_decode = msgspec.msgpack.Decoder[Ask | Answer | Attempts | News](Ask | Answer | Attempts | News).decode


class Exchange:
    def __init__(
        self,
        network: Network,
        seeds: Sequence[str],
        known: Callable[[], tuple[tuple[str, ...], dict[str, str], Samples]],
    ) -> None:
        self.address, self.host, self.send = network.address, network.host, network.send
        self.seeds = [seed for seed in dict.fromkeys(seeds) if seed != network.address]
        self.hear: Callable[[Attempts], None] = lambda news: None
        self.is_evaluating: Callable[[], bool] = lambda: False
        self.evaluating_seen_at = -math.inf  # when a seed last said that it was
        self.hear_news: Callable[[News], None] = lambda news: None
        self._network = network
        self._known = known
        self._answers: dict[str, Answer] = {}
        self._answered = asyncio.Event()
        self.attach(lambda payload: None, lambda address: None)

    def attach(self, receive: Callable[[bytes], None], hung_up: Callable[[str], None]) -> None:
        self._network.attach(lambda payload: (self._take if payload[:1] == MARK else receive)(payload), hung_up)

    def tell(self, address: str, message: Ask | Answer | Attempts | News) -> None:
        self.send(address, MARK + msgspec.msgpack.encode(message))

    async def survey(self, within_s: float) -> list[Answer]:
        """What the seeds say within that time, or until one has samples."""
        return await self._ask(self.seeds, False, within_s, lambda answer: answer.has_samples)

    async def fetch(self, seed: str) -> Samples | None:
        answers = await self._ask([seed], True, FETCH_S, lambda answer: answer.samples is not None)
        return next((answer.samples for answer in answers if answer.samples), None)

    async def _ask(
        self, seeds: Sequence[str], for_samples: bool, within_s: float, suffices: Callable[[Answer], bool]
    ) -> list[Answer]:
        answers = self._answers = {}
        for seed in seeds:
            self.tell(seed, Ask(self.address, seed, for_samples))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(within_s):
                while not any(map(suffices, answers.values())) and (for_samples or len(answers) < len(seeds)):
                    self._answered.clear()
                    await self._answered.wait()
        return list(answers.values())

    def _take(self, payload: bytes) -> None:
        message = _decode(memoryview(payload)[1:])
        if isinstance(message, Answer):
            self._answers[message.asked] = message
            self._answered.set()
            if message.is_evaluating:
                self.evaluating_seen_at = asyncio.get_running_loop().time()
        elif isinstance(message, Attempts):
            self.hear(message)
        elif isinstance(message, News):
            self.hear_news(message)
        else:
            hashes, files, samples = self._known()
            answer = Answer(message.asked, hashes, bool(samples.first), samples if message.for_samples else None, files)
            self.tell(message.asker, msgspec.structs.replace(answer, is_evaluating=self.is_evaluating()))
