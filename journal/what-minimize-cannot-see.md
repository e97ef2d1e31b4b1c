# What `minimize` cannot see

A call has no project to copy: its function is memory, and its folder is the caller's. So it keeps a fingerprint, and notes what Python reads. [The snapshot's entry](snapshot.md#what-cannot-be-known) has the limits that it shares with rings.

| Case | Before | Now |
|---|---|---|
| An environment variable changes some scores | Old scores were kept. Hashing the variables that the source names was rejected, as a job's id would end every search at a requeue | The variables that the user's code is seen to read are compared, except those of a launch, by exact name |
| With `defaults`, a helper is edited that only code naming the new parameter calls | It was part of its caller's hash, which is excused | Each function has a hash of its own too |
| In a noisy call, data is added beside outputs | It looked like an output | [The call raises](bugs/data-added-beside-outputs.md), unless a program that the function runs could have written it |
| A file is changed and restored within an evaluation | Missed after two harmless changes | Counted for each evaluation, and without limit for a declared input |
| A script deletes a file that the function has read | The call raised | A file that goes during a call is no change by itself |
| A Hydra config | It caches the time of the start, so no script resumed | It counts by its resolved values |
| A library's pickle holds an address | The search begins anew, names the value and advises a `version` | The same. An address looks like any other number, and to skip numbers that might be one would keep wrong scores. `optimize/resuming/states.py` knows the common libraries |
