import inspect
import json
import logging
import random
import textwrap
from urllib.parse import urlsplit

import pytest
from msgspec.structs import replace

from evoring.client import dashboard_link
from evoring.model.errors import Conflict, EvaluationFailed, InvalidInput, Unsure
from evoring.model.history import FAILURES
from evoring.peer.api import PeerApi
from evoring.proving.check.answers import SERVER_BUG
from evoring.web.access import viewing_key
from tests.web.fakes import FakeApi, read_answer

ID = "00" * 16
READS = ["/", "/metrics", "/v1/best", "/v1/top", "/v1/candidates", f"/v1/candidates/{ID}", "/v1/status", "/v1/ring"]
READS += [f"/v1/candidates/{ID}/weights", "/v1/peer", "/v1/peer/islands", "/v1/overview", "/nothing"]
WRITES = [("POST", f"/v1/{path}") for path in ("start", "stop", "candidates", "peers/1/retire", "peers/1/drain")]
WRITES += [("POST", f"/v1/{path}") for path in ("continue", "drain", "retire")]
WRITES += [("PUT", "/v1/stop-rules"), ("PATCH", "/v1/stop-rules"), ("PATCH", "/v1/settings")]


@pytest.mark.parametrize(
    "shown", [None, "Bearer ", "Bearer token-on", "Bearer token-one1", "Basic token-one", "Bearer é"]
)
def test_without_the_token_there_is_nothing(served, shown):
    for method, path in [("GET", path) for path in READS] + WRITES:
        status, body = served.ask(method, path, headers={"Authorization": shown} if shown else {})
        assert (status, list(body)) == (401, ["message"])
    assert not served.api.calls


def test_the_link_opens_the_page_and_its_key_only_reads(served):
    link = urlsplit(dashboard_link(served.run, served.address))
    assert served.run.api_token not in link.geturl()
    status, page = served.ask("GET", f"/?{link.query}", headers={})
    assert status == 200 and b"<title>evoring" in page
    assert served.ask("GET", f"/v1/best?{link.query}", headers={})[0] == 401
    for lasting in (served.run.api_token, viewing_key(served.run.api_token)):
        assert served.ask("GET", f"/?key={lasting}", headers={})[0] == 401
    viewer = {"Authorization": f"Bearer {viewing_key(served.run.api_token)}"}
    assert [served.ask(method, path, headers=viewer)[0] for method, path in WRITES] == [403] * len(WRITES)
    assert not served.api.calls
    assert served.ask("GET", "/v1/best", headers=viewer)[0] == 200


def test_the_viewing_key_reads_no_output_of_failed_evaluations(served):
    served.api.fail("it broke")
    quoted = textwrap.indent("MARKED one\n\nMARKED two\rMARKED three", "> ")
    served.api.failed[0] = replace(served.api.failed[0], traceback=f"Its last output:\n{quoted}\nTraceback\n")
    served.api.changes["state"] = "finished"
    viewer = {"Authorization": f"Bearer {viewing_key(served.run.api_token)}"}
    for path in ("/v1/failures", "/v1/overview?wait_s=1&leaders=1"):
        assert str(served.ask("GET", path)[1]).count("MARKED") == 3
        assert "Traceback" in (seen := str(served.ask("GET", path, headers=viewer)[1])) and "MARKED" not in seen
    assert served.ask("GET", f"/v1/peers/1/history?file=1-0{FAILURES}", headers=viewer)[0] == 403


def test_every_request_on_a_connection_needs_the_token(served):
    with served.connect() as sock:
        for head, expected in (served.head, 200), (b"Host: x\r\n", 401):
            sock.sendall(b"GET /v1/best HTTP/1.1\r\n" + head + b"\r\n")
            assert read_answer(sock)[0] == expected


def test_answers_have_the_documented_fields(served):
    assert set(served.ask("GET", "/v1/best")[1]) == {"id", "fitness", "structure"}
    assert set(served.ask("GET", "/v1/candidates?after=")[1]) == {"candidates", "next", "unreachable"}
    assert len(served.ask("GET", "/v1/top")[1]["candidates"]) == 10
    assert served.ask("GET", f"/v1/candidates/{ID}") == (404, {"message": "no such candidate", "unreachable": [4, 5]})
    assert served.ask("POST", "/v1/start") == (200, {})
    assert served.ask("HEAD", "/") == (200, b"")


@pytest.mark.parametrize(
    ("kind", "status"), [(InvalidInput, 400), (Conflict, 409), (EvaluationFailed, 422), (Unsure, 503)]
)
def test_errors_have_their_status(served, kind, status):
    served.api.error = kind("why")
    assert served.ask("POST", "/v1/candidates", '{"structure": null}') == (status, {"message": "why"})


def test_a_bug_is_logged_and_not_shown(served, caplog):
    served.api.error = KeyError("private")
    status, body = served.ask("GET", "/v1/best")
    assert status == 500 and "private" not in body["message"]
    assert body["message"].startswith(SERVER_BUG)  # by which the checker tells it from a refusal
    assert "KeyError" in caplog.text


@pytest.mark.parametrize(
    ("method", "path", "body", "status", "words"),
    [
        ("GET", "/v1/top?k=0", None, 400, "from 1 to 100000"),
        ("GET", "/v1/top?k=100001", None, 400, "from 1 to 10000"),
        ("GET", "/v1/top?k=%C2%B2", None, 400, "whole number"),
        ("GET", "/v1/top?k=" + "9" * 5000, None, 400, "whole number"),
        ("GET", f"/v1/candidates/{ID}?local=maybe", None, 400, "true or false"),
        ("GET", "/v1/candidates?full=maybe", None, 400, "full is true or false"),
        ("GET", "/v1/candidates/*", None, 400, "hex digits"),
        ("GET", "/v1/candidates/%ff", None, 400, "hex digits"),
        ("GET", "/v1/best/more", None, 404, "/v1/best/more"),
        ("GET", "/v1/stop", None, 405, "POST"),
        ("POST", "/v1/peers/-1/retire", None, 400, "whole number"),
        ("POST", "/v1/drain", '{"peers": []}', 400, "peers"),
        ("POST", "/v1/start", '{"min_peer": 3}', 400, "`min_peer`"),
        ("PATCH", "/v1/stop-rules?confirm=maybe", "{}", 400, "true or false"),
        ("POST", "/v1/candidates", "", 400, "JSON"),
        ("POST", "/v1/candidates", "{}", 400, "structure"),
        ("POST", "/v1/candidates", '{"structure": NaN}', 400, "JSON"),
        ("POST", "/v1/candidates", '{"structure": 1e999}', 400, "range"),
        ("POST", "/v1/candidates", '{"structure": "\\ud800"}', 400, "JSON"),
        ("POST", "/v1/candidates", b'{"structure": "\xff"}', 400, "JSON"),
        ("POST", "/v1/candidates", '{"structure": ' + "[" * 100_000, 400, "nested"),
        ("PUT", "/v1/stop-rules", '{"evaluation": 5}', 400, "`evaluation`"),
        ("PUT", "/v1/stop-rules", '{"duration_s": -1}', 400, "duration_s"),
    ],
    ids=lambda value: str(value)[:24],
)
def test_a_wrong_request_is_told_why(served, method, path, body, status, words):
    got, answer = served.ask(method, path, body)
    assert got == status and words in answer["message"]


def test_bodies_as_tools_send_them(served):
    body = json.dumps({"structure": {"a": 1}}).encode()
    plain = served.ask("POST", "/v1/candidates", body)
    assert plain[0] == 200
    assert served.ask("POST", "/v1/candidates", b"\xef\xbb\xbf" + body + b"\r\n") == plain
    assert served.ask("POST", "/v1/candidates", iter([body[:5], body[5:]])) == plain
    with served.connect() as sock:
        sock.sendall(b"POST /v1/candidates HTTP/1.1\r\n%bExpect: 100-continue\r\n" % served.head)
        sock.sendall(b"Content-Length: %d\r\n\r\n" % len(body))
        assert sock.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
        sock.sendall(body)
        assert read_answer(sock) == plain


def test_damaged_requests_cause_no_bug_and_leave_no_log(served, caplog):
    caplog.set_level(logging.INFO)
    rng = random.Random(7)
    samples = [
        b"GET /v1/candidates/%b/weights?local=true&k=3 HTTP/1.1\r\n%b\r\n" % (ID.encode(), served.head),
        b"GET /?key=abc HTTP/1.1\r\nHost: x\r\n\r\n",
        b"GET http://x:80/v1/top?k=3 HTTP/1.1\r\n%b\r\n" % served.head,
        b'PUT /v1/stop-rules HTTP/1.1\r\n%bContent-Length: 18\r\n\r\n{"evaluations": 5}' % served.head,
        b'POST /v1/candidates HTTP/1.1\r\n%bTransfer-Encoding: chunked\r\n\r\nf\r\n{"structure":1}\r\n0\r\n\r\n'
        % served.head,
        b"\x16\x03\x01\x00\x20" + bytes(32),
    ]
    statuses = set()
    for _ in range(1000):
        request = bytearray(rng.choice(samples))
        for _ in range(rng.randint(1, 3)):
            at = rng.randrange(len(request))
            request[at : at + rng.randint(0, 2)] = rng.choice([rng.randbytes(1), b"%", b"/", b"[", b"\r\n", b""])
        with served.connect() as sock:
            sock.sendall(request)
            sock.settimeout(0.01)  # what is cut short gets no answer
            try:
                statuses.add(sock.recv(12)[9:])
            except OSError:
                continue
    assert {b"200", b"400", b"401"} <= statuses and b"500" not in statuses
    assert served.ask("GET", "/v1/best")[0] == 200
    assert not caplog.text


def test_the_stand_in_has_the_calls_of_a_real_peer():
    def calls(api):
        methods = inspect.getmembers(api, inspect.iscoroutinefunction)
        return {name: list(inspect.signature(method).parameters) for name, method in methods if name[0] != "_"}

    assert "best" in calls(PeerApi) and calls(FakeApi) == calls(PeerApi)
