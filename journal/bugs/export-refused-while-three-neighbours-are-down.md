# A live export wrote nothing while one leader's holders were down

**Found by** a model that tested the clients.

**How it showed** With three adjacent peers of seven killed, `best` and `top` answered, and `export` exited 1 on every try for 75 s (3 of 6 rings).

**Cause** `top` goes on listing such a leader. Reading it raises `Unsure`, which ended the export whenever `top` had called any rank exact.

**Fix** The export leaves that entry out, takes the next best in its place, cuts `exact_to` there and says how many were out of reach. It waits for
holders only once, since a pitch export reads 1,000 leaders and the wait is 10 s. After each miss it checks that the ring still answers, so a ring
that dies gives an error and not a short export.

**Test** `tests/results/test_incomplete.py`: the two tests of a live export, against scripted answers. The first fails when `Unsure` ends the export again. On real peers the fault is not sure to show: a
lost leader may come back from an island.

**Cost** None while all holders answer.
