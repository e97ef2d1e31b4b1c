"""The decoders and ciphers, without sockets."""

import random

import msgspec
import pytest

from evoring.host.network.addresses import parse_address
from evoring.host.network.envelope import REPLAY_WINDOW, Kind, Postmaster, ReplayWindow, StreamCipher
from evoring.host.network.handshake import Handshake
from evoring.host.network.terms import differences, terms_of
from evoring.model.errors import InvalidInput
from evoring.model.search import ProblemSettings, StopRules
from evoring.peer.ports import DATAGRAM_PAYLOAD_BYTES
from evoring.system.framing import LENGTH, Deframer, FrameTooLong
from tests.host.support import a_run

KEY = bytes(32)


def mutate(rng, data):
    changed = bytearray(data)
    while changed == data:
        position = rng.randrange(len(data))
        changed[position : position + rng.choice([0, 1, 1, 1, 9999])] = rng.randbytes(rng.choice([0, 1, 1, 1, 5]))
    return bytes(changed)


def test_frames_survive_any_cutting():
    rng = random.Random(1)
    for _ in range(300):
        frames = [rng.randbytes(rng.choice([0, 1, 3, 200])) for _ in range(10)]
        stream = b"".join(LENGTH.pack(len(frame)) + frame for frame in frames)
        cuts = sorted(rng.choices(range(len(stream)), k=rng.randrange(40)))
        deframer = Deframer()
        pieces = (stream[start:end] for start, end in zip([0, *cuts], [*cuts, None], strict=True))
        assert [frame for piece in pieces for frame in deframer.feed(piece, 200)] == frames
        assert deframer.buffered_bytes == 0


def test_garbage_never_buffers_more_than_one_frame():
    rng = random.Random(2)
    for _ in range(300):
        deframer = Deframer()
        with pytest.raises(FrameTooLong):
            while True:
                deframer.feed(bytes(rng.choices([0, 1, 200], [50, 3, 1], k=rng.randrange(30))), 300)
                assert deframer.buffered_bytes < 304


def test_the_replay_window_agrees_with_a_set():
    rng = random.Random(3)
    window, seen, highest = ReplayWindow(), set(), 0
    for _ in range(20_000):
        counter = max(0, highest + rng.choice([rng.randint(-9, 3), rng.randint(-2, 2) + rng.choice([-8192, 8192])]))
        assert window.admit(counter) == (counter not in seen and counter > highest - REPLAY_WINDOW)
        seen.add(counter)
        highest = max(highest, counter)
    assert window.admit(2**64 - 1)


def test_an_envelope_opens_once_unchanged_at_its_address_with_its_key():
    sender, receiver = Postmaster(KEY, "a:1", frozenset()), Postmaster(KEY, "b:1", frozenset())
    payload = b"x" * DATAGRAM_PAYLOAD_BYTES
    envelope = sender.seal("b:1", payload)
    assert len(envelope) < 1200 and b"xxxx" not in envelope
    rng = random.Random(4)
    assert all(receiver.open(mutate(rng, envelope)) is None for _ in range(2000))
    assert all(receiver.open(mutate(rng, envelope[:30]) + envelope[30:]) is None for _ in range(2000))
    assert Postmaster(b"k" * 32, "b:1", frozenset()).open(envelope) is None
    assert Postmaster(KEY, "c:1", frozenset()).open(envelope) is None
    assert receiver.open(envelope, kind=Kind.HELLO) is None
    assert not receiver.has_heard_another_peer
    assert [receiver.open(envelope), receiver.open(envelope)] == [payload, None]


def test_two_boots_share_no_key_stream():
    first, second = (Postmaster(KEY, "a:1", frozenset()).seal("b:1", bytes(64)) for _ in range(2))
    assert first[-80:-16] != second[-80:-16]


def test_a_frame_cannot_be_repeated():
    frame, reader = StreamCipher(KEY).seal(b"once"), StreamCipher(KEY)
    assert [reader.open(frame), reader.open(frame)] == [b"once", None]


def test_both_ends_of_a_stream_change_its_key_together(monkeypatch):
    payloads = [bytes(size) for size in (0, 500, 468, 1, 3000, 7)]
    under_one_key = list(map(StreamCipher(KEY).seal, payloads))
    monkeypatch.setattr("evoring.host.network.envelope.REKEY_BYTES", 1000)
    frames = list(map(StreamCipher(KEY).seal, payloads))
    assert [one == other for one, other in zip(frames, under_one_key, strict=True)] == [True] * 3 + [False] * 3
    assert list(map(StreamCipher(KEY).open, frames)) == payloads


def test_the_handshake_survives_garbage_and_never_amplifies_it():
    knocks = []
    knocker = Handshake(a_run(), ["b:1"], lambda _, knock: knocks.append(knock), lambda: False)
    keeper = Handshake(a_run(), [], lambda *_: None, lambda: False)
    keeper._turns_away = True
    knocker._knock()
    answer = keeper.receive(knocks[0])
    assert keeper.receive(knocks[0]) is None
    rng = random.Random(5)
    for _ in range(3000):
        knock = mutate(rng, knocks[0])
        reply = keeper.receive(knock)
        assert reply is None or (reply[1] == Kind.STRANGER and len(reply) <= len(knock))
        knocker.receive(mutate(rng, answer))
        knocker.receive(bytes([1, Kind.STRANGER]) + rng.randbytes(32))
    assert not knocker._is_welcome and not knocker._refusals
    knocker.receive(answer)
    assert knocker._is_welcome


def test_terms_ignore_what_may_differ():
    one = a_run(problem=ProblemSettings(options={"a": 1, "b": 2.0}, directory="/here", isolated=True))
    other = a_run(problem=ProblemSettings(options={"b": 2, "a": 1}), stop=StopRules(evaluations=5), api_token="new")
    assert terms_of(one) == terms_of(other)


@pytest.mark.parametrize(("files", "named"), [(64, "identity.7.csv differs"), (1000, "identity differs")])
def test_terms_fit_a_datagram_whatever_the_run(files, named):
    identity = {f"{n}.csv": "0" * 64 for n in range(files)}
    problem = ProblemSettings(factory="m" * 500 + ":P")
    theirs = terms_of(a_run(identity=identity, problem=problem))
    assert len(msgspec.msgpack.encode(theirs)) < DATAGRAM_PAYLOAD_BYTES - 100
    assert differences(a_run(identity={**identity, "7.csv": "1"}, problem=problem), theirs) == named


@pytest.mark.parametrize("text", ["", "host", ":1", "host:", "host:0", "host:65536", "::1:7", "a b:1", "http://a:1"])
def test_wrong_addresses(text):
    with pytest.raises(InvalidInput, match="--join must be HOST:PORT"):
        parse_address(text, "--join")
