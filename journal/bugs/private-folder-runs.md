# A run of 0.4.0 overwrote and deleted a user's files when it went on

**Found by** a model's audit of 0.5.0, and reproduced with the real 0.4.0.

**How it showed.** A problem filled in a template in place and cleared `*.csv`. Under 0.4.0 that was harmless, as each evaluator had a private folder that was tidied. Continued under 0.5.0, it overwrote the real template and deleted a file that no snapshot held. The run then stopped "with nothing lost". Only the changelog had warned.

**Cause.** 0.5.0 changed where a problem works, and applied that to runs whose problems were written for the old rule.

**Fix.** Such a run goes on in private copies, as `isolated = "tidied"`. Reading its run file sets that, so no command can miss it. A fork inherits it, and so does a new run with the same factory in the same project. Nothing has to see what the problem does: a removal can take only a copy or a link.

A plain isolated copy would not do, for two reasons, which had made isolation lose twice.

| Objection | Answer, in `isolation/tidying.py` |
|---|---|
| A copy is never tidied, so a template that is filled in in place gives wrong scores, and so does data that a rare structure removes | Before each call, the files that evoring placed are put back to how the load left them. inotify says whether any has changed, and without it each is looked at. The changed version is kept, and so is every row that was appended |
| A copy has no ignored files, and shares no `outputs` in the project | It has links to them, as in 0.4.0. An ignored folder is a real folder of links, so `glob("**/*.csv")` removes only links. Inputs of up to 32 MB are copied, so that `find -type f` sees them |
| (New) `..` of a plain copy is the real folder above, where 0.4.0 had links | The copy lies three folders deep, among links to the neighbours |

It is one file of 170 lines, and replaces 370. It is far less than the 1,000 lines of 0.4.0, since it leaves alone the files that calls add. Those stayed under 0.5.0 too, and an evaluation that reads an earlier one's scratch file still fails.

**Private files** were links at first, like ignored ones. But 0.4.0 had copied them, so `try` or a fork filled in the user's own template if its mode was 0600, and every later score was wrong. A model that had not written this found that with the real 0.4.0.
They are now copied as the run file pins them, and put back like the snapshot's. One that has been edited is left out, so a look for it holds the run. Only credentials stay links.

**What it can still touch** is what 0.4.0 let it touch: outputs, a file that it writes in place through a link, anything by its full path, and the contents of a folder that is linked whole. Those are neighbours, and ignored folders that are hidden or have over 5,000 entries.

**The design that lost: a trial and a guard.** It is whole in "List a shift that was missed once" (6fd57fa5). The problem was first run in a throwaway mirror of the project, on up to 20 structures, and refused if it changed or removed a file there.

- A pass was remembered for good. But a problem that clears `*.csv` passes until the user adds one, so it was then remembered with the names of the project's files.
- A problem that cleared `*.csv` for one structure in 160 passed, and deleted a file with exit status 0. So an audit hook raised just before Python, or an `rm` in a command, removed a file of the user's.
- That still missed `find -delete`, native code, and any file that came after the peer had started, which looks like a scratch file.

Each step watched more, and left another hole. It also refused runs that now simply go on.

**Other options.**

| Option | Why not |
|---|---|
| Hold the run when a file of its copy changes | It needs the same look as putting the file back, and stops a problem that worked |
| Refuse every such run until the user vouches | Most problems write nothing, and people vouch without looking |
| Plant decoys such as `x.csv` | A problem that reads `*.csv` would fail on them |
| Hard links for large inputs, which `find -type f` would see | Making one changes the times of the user's file, so every peer would hash it again |

**Tests.** `tests/ring/test_private_folder_runs.py`, with the real 0.4.0 and 0.5.0, and `tests/host/test_tidied_copies.py`.
