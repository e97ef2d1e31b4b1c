# `drain --until-left` answered before the history was handed over

**Found by** a model that tested the operator's tools, and one that tested the clients.

**How it showed.** The machine was switched off when the command had answered, and 750 to 3,505 of about 3,500 rows were gone.

**Cause.** The command waited for the config to drop the peer, and the history went after that. It then also waited until the peer's HTTP address was silent. That passed the script, but a client that cannot reach that address still answered early, and a peer that was retired in mid-drain was called "Left".

**Fix.** The config drops a peer [only after its history has copies](drain-gives-up-history-at-a-short-cut.md). The command fails for a peer that was retired meanwhile, and says to keep its folder.

**Test.** `tests/peer/test_leaving_history.py`, `tests/cli/test_until_left.py`.

**Cost.** None beyond that fix's.
