"""`minimize` and `maximize`: a search over a declared space, for a plain function.

In the caller, `api` makes a request, and `running` starts a `launcher` process and shows its `reports`. `outcome` reads
the results from the folder, and `audits` score some of them again. In each evaluator, `calling` and `problem` join the
function to the search.

- `spaces`: maps a `space` to points and back.
- `methods`: breeds those points.
- `shipping`: takes the `task` to the evaluators.
- `resuming`: holds a folder against the present function.

Run files, stored functions and folders' names refer to `api`, `calling`, `outcome`, `problem`, `space` and `task` by
their paths, so those cannot move.
"""
