# When an update needs the user's word

**The problem.** `update` took an edit of `breed` without `--same-fitness` if its text showed no change of state. Each way to change an object needed a case of its own. After `p /= x` had got one, `heapq.heappush`, `np.copyto`, a loop's variable and a cached function's result all still passed.

**The decision.** The old and the new text must prove that the method gets hold of nothing that outlasts the call. `evaluate/project/confinement.py` lists what is allowed, so a missing case asks for the flag. Each member or variable that the method gets hold of must also be immutable all through in the loaded problem (`evaluate/checks/values.py`). The evaluator that repeats the results also breeds between them, so breeding that plainly changes their scores is refused even with the flag.

| Option | Outcome |
|---|---|
| More signs of harm in the text | Rejected. Each missing case is a wrong answer |
| A rehearsal, which compares the problem's state around up to 2,000 calls | Built, and last in commit 38be3ae7. It passed a helper's branch that no trial took |
| Always ask for the flag | Rejected. Whoever always gives it is never told of an edit of `evaluate` |
| Breed only in processes that never evaluate | Not built. It doubles the loads, and breaks a `breed` that learns from its process's evaluations |
| Compare after every call of the real run | Not built. It reads all of the problem's data for each child |

**What it costs.** A harmless method needs the flag if it calls numpy or another library, or takes items from a list of the problem's.

**What it assumes.** Arithmetic on a library's object does not change that object.
