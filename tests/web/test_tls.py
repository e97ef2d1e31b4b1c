import contextlib
import ctypes
import gc
import os
import shutil
import socket
import ssl
import struct
import subprocess
import weakref

import msgspec
import pytest

from evoring import Client
from evoring.model.errors import InvalidInput
from evoring.web import connections
from evoring.web.tls import certificate_for
from tests.ring.harness import until
from tests.web.fakes import FakeApi, make_run, read_answer, serving


def certificate_shown(served, name):
    context = ssl.create_default_context(cadata=served.run.certificate)
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    with context.wrap_socket(served.connect(), server_hostname=name) as sock:
        return sock.getpeercert(binary_form=True)


def allocated_bytes():
    """OpenSSL's too, which tracemalloc does not see. Resident memory would also count what is free but not returned."""
    mallinfo2 = ctypes.CDLL(None).mallinfo2

    class Totals(ctypes.Structure):
        _fields_ = (("sizes", ctypes.c_size_t * 10),)

    mallinfo2.restype = Totals
    sizes = mallinfo2().sizes
    return sizes[4] + sizes[7]  # hblkhd and uordblks


def test_each_secret_and_run_has_its_own_certificate():
    assert len({certificate_for(*pair) for pair in [("a", "1"), ("a", "1"), ("b", "1"), ("a", "2")]}) == 3


@pytest.mark.parametrize("name", ["127.0.0.1", "node17.cluster.example"])
def test_a_peer_is_trusted_however_it_is_called_and_shows_the_same_after_a_restart(served, name):
    with serving(FakeApi(), served.run) as restarted:
        assert certificate_shown(served, name) == certificate_shown(restarted, name)


def test_a_client_file_needs_no_secret(served):
    with Client(msgspec.structs.replace(served.run, secret=""), f"https://{served.address}") as client:
        assert client.best().fitness == 0.38


def test_the_token_is_not_sent_to_one_who_lacks_the_secret(served):
    with serving(FakeApi(), msgspec.structs.replace(served.run, secret="a guess")) as impostor:
        with pytest.raises(InvalidInput, match="certificate is not of this run"):
            Client(served.run, f"https://{impostor.address}").best()
        assert not impostor.api.calls


def test_without_a_certificate_the_client_does_not_fall_back(served):
    with pytest.raises(InvalidInput, match="no usable `certificate`"):
        Client(msgspec.structs.replace(make_run(), certificate="", secret=""), f"https://{served.address}").best()


def test_on_loopback_the_token_is_enough_and_goes_only_to_one_who_knows_it(served):
    token_only = msgspec.structs.replace(served.run, certificate="", secret="")
    with Client(token_only, served.address) as client:
        assert client.best().fitness == client.best().fitness == 0.38
    other_run = msgspec.structs.replace(served.run, api_token="another")
    with serving(FakeApi(), other_run) as stranger, pytest.raises(InvalidInput, match="the token was not sent"):
        Client(token_only, stranger.address).best()


def test_beyond_loopback_only_tls_is_served(served, monkeypatch):
    monkeypatch.setattr(connections, "is_loopback", lambda ip: False)
    status, body = served.ask("GET", "/v1/best")
    assert status == 401 and "https://" in body["message"]
    assert not served.api.calls
    with Client(served.run, f"https://{served.address}") as client:
        assert client.best().fitness == 0.38


def test_large_bodies_cross_tls_whole(served):
    served.api.blob = bytes(range(256)) * 65_536
    with Client(served.run, f"https://{served.address}") as client:
        for letter in "abc":
            id = client.submit(letter * 65_000).id
            assert client.get(id).structure == letter * 65_000
        assert client.weights(id) == served.api.blob


@pytest.mark.skipif(not shutil.which("curl"), reason="needs curl")
@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_curl_trusts_the_certificate_of_the_run_file(served, tmp_path, host):
    (tmp_path / "ring.pem").write_text(served.run.certificate)
    command = ["curl", "-4sSf", "--noproxy", "*", "--cacert", tmp_path / "ring.pem", "--oauth2-bearer", "token-one"]
    assert b'"fitness":0.38' in subprocess.check_output([*command, f"https://{host}:{served.port}/v1/best"])


@pytest.mark.parametrize("ending", ["closed", "reset", "refused"])
def test_an_ended_connection_frees_its_buffers_without_the_collector(served, ending):
    """A peer makes so little garbage that a full collection comes only once in minutes."""
    context = ssl.create_default_context(cadata=served.run.certificate)
    head = b"Host: x\r\n" if ending == "refused" else served.head
    gc.collect()
    gc.disable()
    try:
        with context.wrap_socket(served.connect(), server_hostname="127.0.0.1") as sock:
            sock.sendall(b"GET /v1/best HTTP/1.1\r\n" + head + b"\r\n")
            assert read_answer(sock)[0] == (401 if ending == "refused" else 200)
            sessions = [weakref.ref(each) for each in gc.get_objects() if issubclass(type(each), ssl.SSLObject)]
            if ending == "reset":
                sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        assert sessions
        until(lambda: not any(session() for session in sessions), "the TLS session to be freed", patience_s=10)
    finally:
        gc.enable()


@pytest.mark.skipif(not hasattr(ctypes.CDLL(None), "mallinfo2"), reason="needs glibc 2.33")
def test_an_idle_connection_keeps_nothing_of_a_large_answer(served, monkeypatch):
    async def read_afresh(id, local=False):
        return bytes(len(served.api.blob))

    served.api.blob = bytes(16 * 2**20)
    monkeypatch.setattr(served.api, "weights", read_afresh)
    id = next(iter(served.api.entries))

    def download(held):
        client = held.enter_context(Client(served.run, f"https://{served.address}", patience_s=30))
        assert len(client.weights(id)) == len(served.api.blob)
        served.ask("GET", "/v1/best")  # by now the peer is done with the download, still that client's last answer
        return allocated_bytes()

    with contextlib.ExitStack() as held:
        first, *_, last = (download(held) for _ in range(6))
    assert last - first < len(served.api.blob) // 4


def test_a_request_may_arrive_in_pieces_and_its_answer_ends_with_a_farewell(served):
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    context = ssl.create_default_context(cadata=served.run.certificate)
    tls = context.wrap_bio(incoming, outgoing, server_hostname="127.0.0.1")

    def complete(step):
        while True:
            try:
                return step()
            except ssl.SSLWantReadError:
                for byte in outgoing.read():
                    sock.sendall(bytes([byte]))
                received = sock.recv(65536)
                assert received, "closed with no close_notify"
                incoming.write(received)

    with served.connect() as sock:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        complete(tls.do_handshake)
        tls.write(b"GET /v1/best HTTP/1.1\r\nConnection: close\r\n" + served.head + b"\r\n")
        assert b'"fitness":0.38' in b"".join(iter(lambda: complete(tls.read), b""))


def test_a_client_of_an_older_tls_is_told_why_it_is_refused(served):
    context = ssl.create_default_context(cadata=served.run.certificate)
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    with served.connect() as sock, pytest.raises(ssl.SSLError, match="PROTOCOL_VERSION"):
        context.wrap_socket(sock, server_hostname="127.0.0.1")


def test_a_damaged_record_ends_its_connection_and_no_other(served):
    context = ssl.create_default_context(cadata=served.run.certificate)
    with Client(served.run, f"https://{served.address}") as other:
        other.best()
        with context.wrap_socket(served.connect(), server_hostname="127.0.0.1") as sock:
            os.write(sock.fileno(), b"\x17\x03\x03\x00\x40" + bytes(0x40))
            with pytest.raises(ssl.SSLError, match="BAD_RECORD_MAC"):
                sock.recv(1)
        assert other.best().fitness == 0.38
