# Rehearsing an update

**The problem.** `update` took an edit of `breed` without `--same-fitness` if its text showed no change of state. Each way to change an object needed a case of its own. After `p /= x` had got one, `heapq.heappush`, `np.copyto`, a loop's variable and a cached function's result all still passed.

**The decision.** An evaluator repeats one result, which fills the problem's caches. It then calls `random` and `breed` for a second, up to 2,000 times, and compares a digest of the problem and of the user's modules around the calls. The edit needs no flag only if the text shows nothing, the state is readable and unchanged, and every new call in the two methods has run. The other results are repeated after that, so breeding that changes their scores is refused even with the flag.

| Option | Outcome |
|---|---|
| More cases for the text | Rejected. Each missing case is a wrong answer |
| The rehearsal in place of the text | Rejected. The text also shows assignments in branches that no trial takes |
| Always ask for the flag | Rejected. Whoever always gives it is never told of an edit of `evaluate` |
| Count the lines that have run | Built first. It took `a if rare else change()` for tried, so instructions are traced instead |
| The hasher of `minimize` | Rejected. It must agree between processes, and so leaves things out. Within one process an address will do |
| Compare after every call of the real run | Not built. It would close the gap below, but reads all of the problem's data for each child |

**What it costs.** An update takes a second or two more, and reads the problem's state a few times. The flag is now needed if breeding fills a cache or draws from a generator of the problem's, or if the problem holds an object that cannot be pickled.

**What stays.** A branch of an unedited helper or of a library that no trial takes (`tests/known_issues/test_unvouched_edit.py`), and a library's own settings if they change none of the repeated scores.
