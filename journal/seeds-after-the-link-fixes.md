# Fresh seeds after the fixes for narrow links

**The question for a machine of 32 cores:** do the present peers lose anything in random scenarios that they were not tuned on? A campaign takes about four core-hours, which a machine of eight that runs CI cannot spare.

**Answer.** Of 778 fresh seeds on `a1162b7e`, 28 failed, and all 28 are open. None reports an entry that was lost within the promises. One counts lost entries wrongly.
Runs that were cut off after 330 s are not counted, so slow scenarios are under-represented. These seeds have uneven machines, and from 3 × 10¹² on also [poor links](simulated-links.md), so the rate cannot be compared with [earlier campaigns](open-failures.md).

| First seeds | Fixed roster, 1000 or 5000 later | `--elastic`, 2000 or 6000 | `--zones`, 3000 or 7000 | Both, 4000 or 8000 |
|---|---|---|---|---|
| 2000770000000 | 2 of 89 | 2 of 117 | 2 of 77 | 4 of 104 |
| 3000770000000 | 3 of 98 | 5 of 117 | 2 of 69 | 8 of 107 |

The last four digits name a seed below. Those from 5000 on belong to the second row. For 0.6.0, a scenario was saved with `--toml`, without the keys for links.

| Seeds | What | On 0.6.0 |
|---|---|---|
| 5022 | **After most disks were wiped and `recover` was run, peers count 0 lost entries where 10 are lost.** One peer is done only 144 s after the stop | Not tried |
| 1005 | A peer holds 16 peers' islands, where its share is 3 | **Passes** |
| 1004, 6037, 8024 | A stopped run has not finished 32 to 35 s later | **1004 passes** |
| 4066, 4077, 6085, 6116, 8013, 8048 | A sound peer of a noisy run with two objectives is refused, as if the second had shifted. It is not known whether the check or the simulated noise is at fault | The three that were tried fail alike |
| 2008, 4020, 4047, 6074, 8032, 8085 | `IndexError` in `require_the_volumes`. A fork misses an entry's weights, and the simulated old run has no folder to name. Why it misses them is not traced | The three that were tried fail alike |
| 3029, 5035 | A peer names bundles that it lacks, or keeps some that nothing names | 3029 fails alike |
| 3073, 8022 | A peer with 8 or 10 s of notice does not leave | 3073 fails alike |
| 2022 | `front` is incomplete in a calm ring | Fails alike |
| 6000, 7032, 8016, 8091 | `top` calls too few ranks exact in a calm ring, with poor links. 8091 also breaks the rule for departures | Not tried |
| 5017, 7040 | A peer on the smaller side of a cut finishes no evaluation for 12 to 14 s | Not tried |

Any change to a peer shifts the timing, so a seed that passes on 0.6.0 is a lead and no proof of a regression. Trace 5022, 1005 and 1004 first.
