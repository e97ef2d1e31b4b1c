# Editing a search

## The problem

Widening a range made a new search that knew nothing, or a fork that scored every result again. Three calls meant as three repeats returned one
folder's result, and there was no way to say "try these first".

## What was chosen

| Question | Choice | What else was considered |
|---|---|---|
| How do earlier results enter? | Through the fork's way into a node, from one file in the ring's folder | Answering from a table inside the evaluator is simpler, but each answer would use up the budget |
| How do points enter? | The same way | Submits over HTTP come after the search has begun, and a small budget is gone by then. Offering them from `random` stops once the islands are founded, and does nothing on a resume |
| When is a score kept? | The function's hashes are the same, and four results come out again | The hashes alone miss what Python cannot show. The samples alone miss a change in one corner |
| A new parameter | Scores are kept only if the user names its earlier value | Guessing it from samples can be wrong in silence. Without it only the leaders are evaluated again |
| What does a seed fix? | The random structures, through a counter that the workers share | Seeding the peer would repeat its session names, and results still arrive in any order |

## What failed

Points were at first evaluated last, and beyond the budget. The import polled every 0.1 s for its turn, and by then three free evaluations had ended the
run. It now wakes on the same events as the breeder.

## How a folder is checked

| Check | Covers |
|---|---|
| Hashes of code and values | The function, and what it names or calls in any of your own modules; the version of Python. Installed packages count by name. |
| Hashes of files | Up to 1,000 for each evaluator that the function opened through Python and did not write |
| Evaluating 4 stored results again | Any other cause, if it changes those scores. With `noisy` each takes 3 to 15 evaluations, and a change within the noise passes. |

If something differs, it is named. The search then begins anew in another default folder; a `dir` of your own is refused. If the function names something that
differs at each start, such as the time, give a `version`. The stored results are still evaluated again, unless the function keeps
checkpoints or reports, they would take over 10 minutes, and nothing that it listed, opened as a database or named to a program has changed.
