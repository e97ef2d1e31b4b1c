# Open failures

Three campaigns of 10,032 random scenarios ran on commit `210b83d`, simulated. Local campaigns of a few hundred had been passing, and hid a rate of
about 1 in 900. A seed names the same faults on later code, but any change to a peer shifts the timing, so replay on that commit:
`evoring simulate --random 1 --seed SEED --timeline`, with `--elastic` for the second table.

## A fixed roster: 22 of 20,064

| Seeds | What | State |
|---|---|---|
| 8601463, 8606304, 8803776, 8809915 | A damaged index listed a saved state that it could not find, and the peer crashed | Fixed: the database is rebuilt. The first two were replayed |
| 8601315, 8601797, 8602975, 8603638, 8606687; by their message 8804825, 8809626 | The checker wanted votes 30 s after a power cut, while the ring rightly waited for a `retire` | The check now counts from the retirement. The first five were replayed |
| 8801212 | **P8:** the final `top` calls 20 ranks exact without an archived entry. Its three holders were among eight peers that died and were retired | Open. Why the witnesses missed it is unknown |
| 8808931 | **P8:** the same, for a result that a power cut rolled back although its peer said `resumed`. Disks were full | Open. Probably P2's limit on the last 10 s |
| 8804003, 8808838 | **P2:** `recovered` on an intact disk, without 20 and 18 results | Open. The first were held for a verification for 38 s, and probably the second too |
| 8805966 | **P2:** a peer gave up 4 candidates of which a holder had a copy | Open, cause unknown |
| 8803322 | **P5:** one peer was not done 34 s after a stop, after floods of submits | Open |
| 8607860, 8609766, 8801385, 8804937 | Reads time out, are refused or call no rank exact. The first two have 21 and 38 peers burning on one core | Open |
| 8801687 | `exact_to` is one short | Open |

**Held results are not saved.** A result in doubt holds up all later ones of its peer, and none is in the saved state. Under slow links or absent
voters that lasts tens of seconds, so a crash or a SIGTERM loses more than P2's 15 s. The report does say `recovered`. Exiting 1 on SIGTERM was tried
and dropped: it would fail any orderly stop that meets a verification, and saves nothing. The held results should be saved, and verified again at the start.

**Ties crowd one segment.** Ranks order ties by id, and the id's first bytes choose the segment. So on a plateau the best ties all lie in one segment, and a
tight budget fits fewer leaders than it could: 29 for 39 in seed 8400865. Breaking ties by the id's last bytes would spread them.

## Checks that are still too loose

A review by a model that wrote none of them found these.

- The excuse for a revived epoch counts retired voters with intact disks, which P4 and P7 do not allow.
- `rules` accepts any stop for an exhausted space, and any for a stall once the total has passed the limit.
- The check of the standing order passes any ring that is not steady.
- The rule against admitting one application twice was loosened for live processes, and has no planted bug.
- Forks are not in the simulator, so no promise has been judged in one.

## Changing members: 51 of 10,032

Another 307 made two rings or revived an old one, and P1 to P8 are not judged in those. Few of the 51 have been diagnosed.

| Seeds, for example | What |
|---|---|
| 8700556, 8702997, 8708650 | A wiped ring waits for its whole roster, and the audit's `start` is refused |
| 8703831, 8708506, 8706171, 8701054 | A peer that is gone cannot be retired: only half of the members are up, or an earlier retirement is not complete |
| 8703807, 8704295, 8709612 | Two live processes get one id, and one exits. In the first, the history had forked |
| 8701222, 8702211, 8705095, 8705310 | Epoch 0 is revived |
| 8702021, 8706962, 8707025, 8708285 | A peer shows old rules just as a change is acknowledged |
| 8708469, 8702871, 8709895 | **P1:** a 404 after the only voter was wiped; an acknowledgement with two holders |
| 8705361, 8706678, 8702557 | **P8**, **P2** (`new` after a fork) and **P5** (never finished), once each |
| 8701651, 8703108, 8703228, 8700836 | A retired peer is still a member; a live one is none; a second ring is started with the first in reach |
| 8702674 | A peer whose config was damaged crashed when asked to coordinate. Fixed |
