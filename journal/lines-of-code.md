# Lines of code in 0.4.0

**The problem.** The source had grown from 38,000 lines to 59,000 by 0.3.0. Several redesigns in 0.4.0 were each to replace many mechanisms with one. Did they make it smaller?

**They did not.** Every mechanism grew. The Python under `src/` went from 58,800 lines to 82,100, and that of the tests from 37,400 to 50,300.

## By mechanism

These are the lines under `src/` that are not blank, in any language, without Markdown. Lines are compared without their indentation and in any order,
so one that moved is neither added nor deleted. *Moved* is what came from other mechanisms, less what went to them.

| Mechanism | 0.3.0 | Added | Deleted | Moved | 0.4.0 |
|---|---:|---:|---:|---:|---:|
| Evaluators, snapshots and the check of fitness | 4,257 | 4,609 | 1,489 | 48 | 7,425 |
| Copies of entries and islands | 4,429 | 3,002 | 1,066 | 43 | 6,408 |
| The rest | 7,160 | 2,767 | 915 | -112 | 8,900 |
| Backups, seals and forks | 1,165 | 2,371 | 613 | 41 | 2,964 |
| Simulator, drill and checker | 12,130 | 2,358 | 387 | 48 | 14,149 |
| Breeding, orders and claims | 2,066 | 2,037 | 616 | 15 | 3,502 |
| Large weights | 0 | 1,813 | 0 | 67 | 1,880 |
| Members, zones and agreement | 3,057 | 1,605 | 342 | -24 | 4,296 |
| `minimize` | 3,419 | 1,518 | 765 | -127 | 4,045 |
| Pitch and its native kernel | 3,757 | 1,394 | 305 | 10 | 4,856 |
| Census and finish | 1,417 | 959 | 301 | -5 | 2,070 |
| HTTP, dashboard and report | 2,750 | 925 | 47 | 3 | 3,631 |
| History | 1,213 | 910 | 468 | -48 | 1,607 |
| Fronts and niches | 0 | 661 | 0 | 33 | 694 |
| Commands and launchers | 3,921 | 584 | 223 | -28 | 4,254 |
| Transport | 1,239 | 572 | 303 | -9 | 1,499 |
| Invitations | 0 | 559 | 0 | 6 | 565 |
| Migration of formats | 61 | 432 | 38 | 39 | 494 |
| All | 52,041 | 29,076 | 7,878 | 0 | 73,239 |

A file counts wholly for one mechanism. So large weights, fronts and invitations cost more than their rows say: what they added to shared files is in other rows.
A line in which a name changed counts as both deleted and added, so the deletions overstate what was saved.

## Dead code

A search for names that the source defines and never uses found one function, `history_of_disks`, which is now deleted. The other finds are methods that a library or a base class calls,
names for users and studies, a constant of the kernel that a test reads, and fields of structs that are sent or stored as arrays, where a field has to keep its place.
A search for repeated runs of six lines or more found none in the source longer than the 14 lines of options that two commands share.

## The command

`git diff --stat` counts a file that was split as deleted and added, which would pass for a saving. So save this as `lines.py`, and run `python lines.py c58b34c HEAD`:

```python
import re, subprocess, sys
from collections import Counter

MECHANISMS = {  # the first pattern that matches a path, under its old or its new name
    "Simulator, drill and checker": r"proving/",
    "Pitch and its native kernel": r"pitch/",
    "Large weights": r"bundles|/weights\.|copies/(lending|stock)|evaluate/(parents|unread)",
    "Fronts and niches": r"elite|editions|tradeoffs|/(merit|traits|violations)\.",
    "Invitations": r"/(invitation|hosting|fetching|join|opening|gathered)\.",
    "Migration of formats": r"migrate/|format1",
    "Backups, seals and forks": r"fork/|backup|seal/|inventory|quorum/(imports|owed|folder_v)|importers|residence",
    "History": r"history|model/(rows|blocks|gaps)",
    "Evaluators, snapshots and the check of fitness": r"evaluate/|evaluator/|nearby|host/(check|samples|spool)",
    "Transport": r"host/network/",
    "Copies of entries and islands": r"peer/(copies|archive|saved|snapshots|storage|restart)/",
    "Breeding, orders and claims": r"peer/(search/|orders)",
    "Census and finish": r"peer/termination/",
    "Members, zones and agreement": r"peer/(membership/|quorum/|change/|zone)",
    "`minimize`": r"optimize/",
    "HTTP, dashboard and report": r"web/|report",
    "Commands and launchers": r"cli/|launch/",
    "The rest": r"",
}


def lines(commit):
    found = {name: Counter() for name in MECHANISMS}
    listing = subprocess.check_output(["git", "grep", "-Iz", r"\S", commit, "--", "src", ":!*.md"], text=True)
    for path, text in (each.split("\0") for each in listing.split("\n") if each):
        found[next(name for name, pattern in MECHANISMS.items() if re.search(pattern, path))][text.strip()] += 1
    return found


old, new = map(lines, sys.argv[1:])
gone, come = ({name: a[name] - b[name] for name in MECHANISMS} for a, b in ((old, new), (new, old)))
left = sum(gone.values(), Counter()) & sum(come.values(), Counter())
arrived, rows = left.copy(), {}
for name in MECHANISMS:
    out, into = gone[name] & left, come[name] & arrived
    left, arrived = left - out, arrived - into
    added, deleted = (come[name] - into).total(), (gone[name] - out).total()
    rows[name] = old[name].total(), added, deleted, into.total() - out.total(), new[name].total()
for name, row in [*sorted(rows.items(), key=lambda item: -item[1][1]), ("All", map(sum, zip(*rows.values())))]:
    print("|", name, *(f"| {each:,}" for each in row), "|")
```
