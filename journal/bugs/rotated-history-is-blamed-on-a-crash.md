# Rows that had made room were said to be lost with a crash

**Found by** a model that tested the core under load and faults.

**How it showed.** Five healthy peers passed `history.disk_mb`, and `history` said that 1,162 rows "were lost with a crash or a failing disk". The total was right.

**Cause.** Each disk rotates by itself, so an old segment can survive on an idle holder while a later one goes. The reader called only the rows before the first one rotated.

**Fix.** A disk that deletes a segment first adds the sessions and numbers of its rows to a *mark*. Marks are copied like other files, and those of one peer are merged where they meet. Just the rows that a mark lists are called rotated. For that peer's other gaps both causes are named.

Two guesses came first, and each let lost rows pass for rotated ones.

| Called rotated | Wrong for |
|---|---|
| Any gap between two segments of a session, if the peer had ever rotated | Every lost segment of such a peer |
| Any gap that began before the latest deleted segment, which an empty file named | A lost segment that was older than that one, or followed it directly |

Reading only a peer's largest mark and the later ones left about 1,000 rows in doubt in two reads of five real peers. The reader now takes the eight largest.
The same runs showed a backup waiting in vain for a mark that a later one had just replaced. A backup now does without such a mark.

**Test.** `tests/host/test_rotation.py`, and `test_an_old_segment_that_outlives_a_later_one_is_no_sign_of_a_crash` in `tests/host/test_history_by_session.py`.

**Cost.** A segment is read once before it is deleted, and its mark takes two syncs. Rows that an earlier release deleted are said to be "rotated away, or lost".
