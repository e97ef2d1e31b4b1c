# Which life of a peer is the later one

## The problem

Lives were ordered by boot id alone, which needs no clock. But a boot id is only one above the highest *known*. A life that starts alone
from an old disk, or after a rollback of the whole ring, takes a low one although it is recent. That broke P2 in three places.

| Where | What happened | Found by |
|---|---|---|
| The lineage's horizon | A life begun from a disk over 16 restarts old counted as absorbed, and its work was deleted; 3 of 3 seeds | A review |
| The survey | News of the later life was dropped for a higher boot id, so the peer said `resumed` without 20 s of work | Seed 1200357 |
| The ledger | Backups overwrote that life's row before the peer asked; 19 of 24 seeds of `two-histories` | An independent check |

## Options

| Option | Verdict |
|---|---|
| Mark lives that have not caught up, and never count those as past | Not built. A holder's stale copy of one would be merged again, and its evaluations recounted, every 16 lives |
| Order by the wall clock | It passed seed 1200357 and every regression, but a clock that is set back would hide a life that the boot id shows |
| Keep news of every life | Not built. A stale row of a life whose loss had been reported would make a later, intact restart say `recovered` |
| Heed both: past only if boot id and time agree, and the last life by each | Chosen |

## What went wrong

We sorted the lineage by time, and a review set a clock back an hour: the newest life went beyond the horizon, and 63 results were lost
behind a `resumed`. A life's time is now never before its ancestors'. We also judged the ledger's order harmless, since a peer that knows
the higher boot id forces a new one. That does not hold for a life that has already ended.

The ledger keeps an outranked row in memory only, so the evidence goes if every witness restarts.
That, and a clock that is set back, [ended this design](wrong-answers.md#a-second-rollback-of-the-whole-ring).
