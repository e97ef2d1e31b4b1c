"""`minimize` and `maximize`: a search over a declared space, for a plain function.

In the caller: `api` starts a `launcher` process and shows its `reports`; `outcome` reads the results from the folder.
In each evaluator: `problem` joins the function to the `operators`, which see a `space` through its `encoding`.
`shipping` takes the function from the one to the other, and `fingerprint` says whether it has changed.
"""
