# The manual

## The problem

By 0.3.0 the docs had 38,800 words on 18 pages. They were arranged by part and not by task, so a power cut was on three pages, a backup had no
steps, and the advice for a leaked secret predated `fork`. They used *island*, *lineage* and *epoch* before defining them. No test ran their commands or followed their links.

## What went where

| Was in the manual | Is now |
|---|---|
| Each command's options | Only in `--help`, which already had them |
| Scenarios, drills, the checker's rules, formats, the exact rules for flight logs | A `README.md` beside that code |
| Studies, and the exact rules behind a decision | That decision's page here |

So about 19,000 of the words that were cut have only moved. The alternative was one long reference page, which would have kept harness detail in a user's way and far from the code that outdates it.

## Running the examples

`tests/docs` takes each page's `sh` and `python` blocks, and replaces only budgets, sizes and addresses. Each machine of the cluster's pages is a launcher at its own loopback address, and one ring goes through all four
of those pages. A test fails if a block is left over. Commands for root, Slurm or Kubernetes are only parsed.

Following the pages as a user found these:

- `evoring fork` without `--search` drops what `configure` had changed, and did not say so. It is the remedy for a leaked secret, and a smaller `archive.disk_mb` can leave archived candidates out. It now says so.
- After every disk was wiped, `status` said "no peer lost work in this run". Peers that wait for a start know nothing of that, and it no longer speaks of restarts or copies then.
- A ring that is restored whole from a backup reports `resumed`. No peer can know better, and the section on backups says it.
- The README claimed 4% over gradient boosting, where the study's table gives 3%.

## Plain sentences, for 0.4.0

Cutting words had gone too far. Sentences had lost their subjects, and used words that only the code defined, such as *witness*, *census* and *vain try*. A model that tried 0.3.0 as a demanding user would not have adopted it from
its README, of which 72% was a table of bugs. It had no command to install, and no comparison with other tools.

| Choice | Instead of | Why |
|---|---|---|
| One [glossary](../docs/glossary.md), with the code's words in a section of their own | One table in the first run and one in the architecture | A reader who arrives at any page needs one place to look |
| Each page begins with its common job, and has the edge cases under later headings | Moving them beside the code again | They are behaviour that users meet. So the manual grew, and each job's part of it shrank |
| Known issues as sentences, grouped by cause | 32 rows of a condition and a cost | Half a sentence in a cell could not be understood without the code |
| What the journal shows to be unfixable stands only in the guarantees | Also in the README | Those were disk snapshots, a power cut with no disk writable, the conditions on the fitness, late commands, resampled flights, nameless databases and a peer that starts after the finish. Their tests stay |

A slow finish on slow disks became a limit, since it is a missed target for speed. A rename across file systems, which Linux refuses, is on the page on inputs. No bug was fixed by any of this.

Comparing the pages with the code and with a fresh install found these:

- One page gave the front's step for two objectives as 1/256, and another as 1/1,024, which is right. The table now stands once.
- The page on faults still told readers to stop each peer for a backup, and did not offer `evoring backup` there.
- The page on formats gave version 3 for 4, and refs of 20 bytes for 36. It lacked two columns, two keys, two events and three fields of the envelope.
- A fork with a changed fitness and the old budget spent all of it on the import. The page now says to raise it.

The model that rewrote the pages also followed them, so this was no test by a new reader.

## Counting the guarantees' exceptions

The aim was fewer exceptions than at `ec17ae2`. That page listed 32 limits, but some only explained a promise: that a peer which is down holds up the finish is P5 itself. Those are now in the text, and moving them is no gain. So
both pages are counted by the same three rules.

| Rule | `ec17ae2` | Now |
|---|---|---|
| Every limit that is stated, wherever on the page | 32 | 32 |
| Each way in which a promise's own sentence fails | 20 | 19 |
| The distinct causes of those, so that a majority's lost disks count once | 17 | 15 |

The page numbers the causes: 3 under P1, 1 under P2, 4 under P5, 1 under P6, 2 under P7, 1 under P8, and 3 across promises. The aim is met narrowly, and not by the first rule.

| Gone | Because |
|---|---|
| P2: a ring whose disks are all wiped says `new` | Its peers are applicants, and the [ticket](found-once.md) refuses a second start |
| P2: a result that awaits a second evaluation is not saved | It is [spooled at once](one-fitness.md#when-a-machine-is-checked) |
| P4: below its head, `top` may be N/300 s old | Every peer answers from [its own index](index-of-leaders.md) |
| P8: a leader is forgotten with the three peers that remember it | The same. It now takes a majority's disks, which is no new cause |
| P8: a leader whose holders are absent may not be listed | The same. It was a limit, and no exception |

| New | Because |
|---|---|
| An operator can overrule a majority | [`recover`](recover.md) and `start --anew` |
| A few majorities of a large ring cannot read | The [committee](read-committee.md) |
| No rank is exact while a wild record is evaluated again | The best can never fall. It is a limit, and no exception |
| A leader is forgotten with a majority's disks | What is left of the three peers' exception |
| `exact_to` is lower in a run that 0.2.0 began | That release dropped results. It is a limit, and no exception |

Known [bugs](open-failures.md) are in no count.
