# Four small promises of the API were broken

**Found by** a model that tested the clients, and a model that read the code for faults.

**How it showed.** A numpy float in `submit` raised `TypeError`. `stop` before the start gave 503. Six `process_*` metrics had no `run` label. `top?k=10001` was answered.

**Cause.** The client checked a structure with one encoder and sent it with another. A peer without an id refused everything alike. The library's collector was registered as it came. The bound on `k` was that of `archive.size`.

**Fix.** The client converts numpy's numbers and strings in every request, and refuses other types by name. `stop` gets 409 from peers that could found the run now, and the client tries its other addresses first. The six have the label. `k` ends at 10,000, or at `archive.size` if that is more.

**Test.** `tests/web/test_failing_peers.py` and `tests/ring/test_bad_requests.py`.

**Cost.** A `k` that the manual did not allow is now refused, by `export --top` on a live ring too.

**Tried and failed.** 409 from any peer without an id. Nine wiped peers of ten then called a started run unstarted, which an existing test caught.
