# A machine is a failure domain

**Problem.** The protocols guarded against the loss of a zone. Machines had been added to placement and to acknowledgements, one place at a time. A model that tested the core then lost data in three more places: [a drain](bugs/drain-leaves-one-machine.md), [the first copy](bugs/siblings-copy-passes-for-the-first.md) and [stand-ins](bugs/no-stand-in-beside-a-wide-machine.md).

**Rule.** `Members.are_apart` says whether no zone and no machine has all the copies, unless it has all the peers that could take one. Hand-overs of every kind, the dropping of spare copies, the history and `status` ask it. `Holders.elsewhere` finds the peer that makes it true.

- **A leaver waits for the absent only if it matters.** It must if its own copy is the last outside a domain, and a usual holder out there stays. A peer of the wide machine takes nothing of that kind with it, so it goes.
- **A sibling is no evidence about the link.** Its copy is kept, since it outlasts a damaged folder. But it is not the first copy, and its speed is not measured.
- **Islands and rows always find a second machine** in a ring of three or more. They have no budget on a disk, and their makers slow down for a holder that lags.

**Options.** None but the chosen one was built.

| Option | Why not |
|---|---|
| Call each machine a zone if there are no labels | Zones bring more than placement: a shared link that is presumed narrow, a copy every second, and limits on the standing order. Every ring with a peer on each machine would pay for those |
| Let every leaver wait for all usual holders | A drain would then wait for any peer that is down, which in a large ring is always some peer |
| Give entries a second machine however wide the first is | Each disk has the same budget. Beside 32 peers, each of two small machines would hold over five times `archive.disk_mb`. So P1 keeps its condition: no machine runs over five sixths of the peers |

**Checks.** From seed 2,000,000,000,000 on, random scenarios draw a wide machine and lose a machine whole (`proving/uneven.py`). The checker has no rule for machines as it has for zones, so `tests/peer/test_machines_as_domains.py` makes those demands itself.
