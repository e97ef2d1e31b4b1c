"""Whatever has taken the port of a stopped peer gets no credential."""

import json
import socket
import threading
import time
from contextlib import suppress

import pytest
from msgspec.structs import replace

from evoring import Client
from evoring.launch.folder import RingFolder, Whereabouts
from evoring.model.errors import EvoringError, InvalidInput
from evoring.model.files import write_run
from evoring.web.access import viewing_key
from tests.ring.harness import evoring
from tests.web.fakes import FakeApi, make_run, serving

RUN = make_run()


@pytest.fixture
def stranger():
    """The address of a plain HTTP server. It must have been called, and have heard no credential."""
    heard = []

    def serve():
        with suppress(OSError):
            while True:
                with listener.accept()[0] as sock:
                    heard.append(sock.recv(65536))
                    sock.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        yield f"127.0.0.1:{listener.getsockname()[1]}"
        listener.shutdown(socket.SHUT_RDWR)
    secrets = RUN.api_token.encode(), viewing_key(RUN.api_token).encode()
    assert heard and not [text for text in heard if any(secret in text for secret in secrets)]


@pytest.mark.parametrize("spelling", ["127.0.0.1", "http://127.0.0.1", "localhost", "0.0.0.0"])
def test_the_client_tells_a_stranger_nothing(stranger, spelling):
    with Client(RUN, stranger.replace("127.0.0.1", spelling)) as client, pytest.raises(EvoringError, match="TLS"):
        client.stop()


@pytest.mark.parametrize("command", ["status", "best", "stop"])
def test_commands_on_a_stopped_ring_tell_a_stranger_nothing(stranger, tmp_path, command):
    folder = RingFolder(tmp_path)
    write_run(RUN, folder.run_file)
    folder.record(0, Whereabouts("127.0.0.1:1", stranger, socket.gethostname(), time.time()))
    assert "is running" in evoring(command, "--dir", tmp_path, "--wait", 0, code=1).stderr


def test_a_peer_of_another_run_is_not_sent_the_token():
    with serving(FakeApi(), make_run(name="other")) as other, pytest.raises(InvalidInput, match="token was not sent"):
        Client(RUN, other.address).status()


def test_a_file_that_has_the_secret_needs_no_certificate(served):
    with Client(replace(served.run, certificate=""), served.address) as client:
        assert client.best()


def test_prometheus_is_sent_to_loopback_by_tls_too(tmp_path):
    RingFolder(tmp_path).publish_target(0, "run", "127.0.0.1:8000")
    assert json.loads(RingFolder(tmp_path).target(0).read_text())[0]["labels"]["__scheme__"] == "https"
