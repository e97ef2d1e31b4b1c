# Earlier checks of the promises

These ran on older code. The [guarantees](../docs/guarantees.md#what-has-been-checked) have the latest check of each kind.

| Check | Commit | Result |
|---|---|---|
| `evoring simulate --random N`, with seeds from 850000000 | Seven commits just before `a683253d` | 45 of 9,056 fail. One lost an archived result, and that bug is fixed |
| On an earlier protocol, `--random 30000` from 42500000, and with `--elastic` from 42000000 | `3d17761` | 9 fail of the 29,827 that were run, and 12 of 30,000. All but one are fixed since, five of them in the checker or the simulator |
| [`falcon` on real machines](release-on-many-machines.md#the-wave), twice, with slept evaluations | `34c9786c`, `54b449c2` | No breach of P1 to P9. Both runs fail the check of progress, since most peers with notice exited before they had left |
| `evoring simulate --random 2 --peers 600 --first-seed 41000000` | `084b1d8` | Both pass |
| `evoring simulate --random 4 --elastic --peers 200 --first-seed 41000200` | `d5347a8` | All pass. [One of 505 peers](six-hundred.md#simulated-after-the-fixes) was ended before its verdict |
| [Aged disks](aged-disks.md#on-one-machine-with-full-cores-and-a-full-disk-queue) on 44 to 160 real peers on one machine, slept | `4d32dd1` to `084b1d8` | 3 of 7 runs pass. In the rest the start filled the cores or the disk: too few ranks were exact, or reads failed. No wrong answer |
| [12 records of clients' requests](outside-check-of-0.5.0.md#records-of-clients) under 240 faults, ten of them with large weights | `fe7aafab`, `93cc08ff` | No breach in 76,660 requests. The checker can miss a lost row of the history |
| [25 records of clients' requests](client-records-of-0.4.0.md) on 6 to 45 real peers in zones, under faults and with slept evaluations, judged by a model that wrote none of the ring | `40698563` | No archived result was lost, and no answer was wrong, in 189,275 requests. One run lost history when all three zones were wiped within 7 s. One stall was found, and is a known issue |
| [21 records of clients' requests](outside-check-of-growth.md) under 531 faults, with flukes, slow peers, observers and planned restarts | `3071f2f5` to `6c25258e` | No loss in 120,884 requests. One export of a backup called too many ranks exact, which is fixed |
