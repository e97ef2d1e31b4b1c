"""`minimize` and `maximize`: a search over a declared space, for a plain function.

In the caller: `api` makes a request, and `running` starts a `launcher` process and shows its `reports`; `outcome` reads
the results from the folder.
To the evaluators: the `task` goes by `forking`. If `doubts` find that a fork cannot run it, it goes by `shipping`.
In each evaluator: `calling` and `problem` join the function to the `operators`, which see a `space` through its
`encoding`, made of `parts` and `constants`.
On a resume: `sameness` holds the folder against the function's `fingerprint`, its `inputs` and its values. Its
`labels` only name the folder. At the end, `audits` score some results again.
"""
