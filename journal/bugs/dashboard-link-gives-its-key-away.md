# A dashboard's link gives its key to whoever has the port

**Found by** the fix of [the same fault in an open page](dashboard-key-goes-to-a-relay.md).

**How it showed.** A mock took the loopback port of a stopped peer. Chromium opened the link, and sent it the read-only key.

**Cause.** The link is plain HTTP, so the browser does not know who answers.

**Fix.** None. `d4d9a056` put the key into the link's fragment, which a browser does not send. That passed the first test, whose mock only listens. A mock that served one line of script still got the key, and the page had to be served to anybody. So it was taken back.

Whoever has the port serves the page, and can read the whole link. Three other ways were rejected by reasoning:

| Way | Why not |
|---|---|
| `https://` on loopback | The browser warns of the peer and of the impostor alike, so users would learn to accept both |
| A key that dies with its peer's process | The link that `run` printed would fail after each restart, and Prometheus uses that key too |
| A `file://` page that checks the peer first | It cannot be opened through a tunnel, and a reload passes it by |

**Test.** `tests/known_issues/test_dashboard_link.py`, with both mocks.

**Cost.** None.
