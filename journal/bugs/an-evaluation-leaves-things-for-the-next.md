# An evaluation left its worker unusable, its programs running, or its caller's file ruined

**Found by** a model that used the product as a newcomer would.

| How it showed | Cause | Fix |
|---|---|---|
| After one error that wedged a simulated device, instant failures took most of the budget | The worker was kept | It is [replaced](../fork-server.md). 137 of 150 evaluations now have a score, and no good one fails |
| A function raised inside another folder, and failed from then on | Nothing put the folder back, in the worker or after the caller's own trial call | Both put back the folder, the environment and the umask |
| Timed-out programs outlived the search | They had left the worker's process group | The server adopts and ends them |
| The caller's open gzip file could not be read | Each fork wrote its own compressed stream into it | In forks, compressed files and archives lead nowhere, and the call says so |
| An open `.npz` file crashed `minimize` | It holds a proxy that raises when `isinstance` asks for its class | Such an object is hashed by its type |
| A call 3 s after its predecessor was killed found the folder in use | The old launcher gives evaluations with checkpoints up to 20 s to save. Without checkpoints it did not show | A launcher whose caller has gone says so by a lock, and the next waits for that |

**Test.** `tests/host/test_fork_server.py` and `tests/optimize/test_callers_things.py`.

**What is left.** Archives are known by their classes. A file that native code writes as one stream, such as an open Parquet writer, is still shared with the forks.
