# A peer with notice exited as a member, and did not say so

**Found by** random scenarios with changing members: seeds 42025727 and 42005902 of commit `35cc440`.

**How it showed.** The process exited 0 at once, and the ring kept a member that would never return.

**Cause.** Only a running node tried to leave or said that it had not. Between two nodes, as while a damaged database waits for room to be rebuilt, the process just ended. So did one that was still loading the problem.

**Fix.** With notice a peer goes on rebuilding and starting until its time is over, and leaves if it can. Every other way out logs `not_left`, or exits 3.

**Test.** `tests/peer/test_notice_and_damage.py`, `tests/cli/test_peer_exits.py`.

**Cost.** Such a peer uses its notice, where it used to exit at once.
