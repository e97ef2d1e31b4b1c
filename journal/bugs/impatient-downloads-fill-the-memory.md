# Clients that hung up on large weights took their holders to 5 GB

**Found by** a model that checked a record of clients' requests: 96 clients that fetched 8 MB of weights once took a peer to 887 MB.

**How it showed.** Patient clients did not show it. With a short timeout, memory grew on the entry's holders, and not on the peer that was asked.

**Cause.** A hang-up freed one of the 8 slots for downloads, but the fetch went on. And a holder read the record once for every request that had arrived.

**Fix.** A slot is held until its read has ended too, also for full pages and files of the history. A holder reads at most 4 records of over 2 MB at a time for such requests.

Five real peers on three shared cores, 96 clients, 30 s, one run each. A peer had 260 to 430 MB before the clients began.

| Clients' timeout | They ask | Largest peer before, MB | With the slots | With both |
|---|---|---|---|---|
| 30 s | One peer | 352 | | |
| 1 s | One peer | 535 | | |
| 0.3 s | One peer | 5,265 | 370 | |
| 0.3 s | All five | | 570 | 460 |
| 30 s | All five | | 547 | 455 |

**Test.** `tests/web/test_impatient_downloads.py`, `tests/peer/test_large_fetches.py`.

**Cost.** A download that was given up keeps others waiting until it has arrived or timed out. The patient clients of the last row got 1,308 answers with both fixes, and 1,364 with the first.
