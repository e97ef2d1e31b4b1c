# What `minimize` cannot see

These cases are open. `tests/known_issues/test_calls.py` shows each kind.

## At a resume or with `start_from`

| Case | Result | Why it stays |
|---|---|---|
| An environment variable changes some scores | Old scores are kept, unless one of the four that are evaluated again differs | Hashing the variables that the code names would end every search that reads a job's id or `TMPDIR`, at each requeue |
| With `defaults`, a helper is edited that the script reaches only through its own code that names the new parameter | Likewise | Such a helper has no hash of its own in the folder. It is part of its caller's, which is excused |
| A library's pickle holds an address | The search begins anew, names the value and advises a `version` | An address looks like any other number. `optimize/states.py` knows the common libraries |

A second edit inside code that `defaults` excuses is outside the promise, as docs/python.md says.

## During a noisy call

| Case | Result | Why it stays |
|---|---|---|
| A data file is added where the function writes files with its suffix, or while a program runs whose evaluation then reads it; or every evaluator is replaced before it reads the file | Old and new scores mix | An output looks the same, and listings are each evaluator's own |
| A file is removed during the only evaluation that has read it, which has named it to a program; or it was copied in with its old date during the call | Likewise | The function's own removal looks the same |
| A file is changed and restored within an evaluation, after it was touched under two earlier ones of that evaluator | That score is kept | Repeating without end would stop a search whose data is rewritten with the same content all the time |
| A program that was not given its name deletes a file that is older than the call, which the function has read. Or a program makes a file in a listed folder, and the call compares its data when only other evaluations have read such a file | The call raises, unless it has a `version` | The user's own removal or addition looks the same |
