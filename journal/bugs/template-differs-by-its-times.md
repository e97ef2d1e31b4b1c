# A template's times and old results changed scores

**Found by** a model that tested the clients.

**How it showed.** On a joiner the files had the time of their download, so `make` took a stale mesh for current, and that score became the best. Under `minimize`, running `make` by hand did the same to a running search. With `latest -> run1`, the old `latest/out.dat` was copied and scored.

**Cause.** Each copy took its times from the disk. Results were left out by name.

**Fix.** The snapshot of a `Command` records the times, and `minimize` holds them with the contents. Sending them with each download would have missed machines that fill their snapshot from a checkout. They are in neither the snapshot's name nor the function's hash, or a checkout would end every search. Results are left out by their real paths.

**Tests.** Three in `tests/optimize/test_command.py`: of times, of a fetched template, and of a result behind a link.

**Cost.** A new field, `Snapshot.times`. A run that began earlier has none until its next update.
