# `recover` gave a count as exact that was one short

**Found by** `test_members_that_went_together_are_counted`, once other work had shifted the simulator's random numbers. Five neighbours of nine peers left, and `recover` counted 68 lost entries of 69, with nobody `uncounted`.

**Cause.** An entry had been acknowledged 1.3 s earlier, so no census had published its key. Its two witnesses were drawn at random from the six peers without a copy, and two of those left as well: 1 chance in 15 for each batch of one segment.
Worse, the survivors could not know who had been drawn, so they could not tell a sure count from a short one.

| Option | Verdict |
|---|---|
| More random witnesses | Not built. It only lowers the chance, and the survivors still cannot tell |
| Tell a majority of each acknowledgement | Not built. Any survivor would do, but a submit would cost 1,000 messages at 2,000 peers |
| Always call `recover`'s count a least number | Not built. It is true, and says nothing |
| **Witnesses that follow from the config** | Built (`peer/archive/witnesses.py`) |

**Fix.** The two witnesses divide the rest of the ring in three, and each is the one of four peers there that shares the fewest domains with the holders. Without labels, a run of neighbours must cover over two thirds of the ring to take all five.
The usual holders are told as well, since one may have been too slow to get a copy. That is two more small messages for a submit or a batch of promotions.
`recover` names the holders of each segment of which none of the five is present, and calls its count a least number. In a large ring that has lost half of its peers at random, that is the usual answer: 1 segment in 32 is such.

**Left.** A witness that was cut off counted as having heard. `recover` says in words that it cannot count what was archived while cut off. A lost message is [now repeated](witnesses-were-told-once.md), and other peers are told in place of a silent witness. `tests/peer/test_witnesses_answer.py` has the case.

**Tests.** `tests/peer/test_uncounted_losses.py`.
