# Reads beside syncs

## The problem

One thread read the database, committed to it and synced the witness. A copy of an entry takes a read and a write, and each waited for the syncs before it. With syncs of 8 s,
[repair missed its 30 s](bugs/slow-disks-repair-too-slowly.md), and acknowledged entries were lost.

## The options

| Option | Verdict |
|---|---|
| Read ahead in large batches | Was in place. It saves reads, but the first still waits |
| A second connection with SQLite's usual locking | Rejected on paper. The log's index would be a mapped file, where a full disk is SIGBUS, and no lock would keep another machine out of a shared folder |
| Commit without syncing, and sync on another thread | Rejected on paper. Reads would show what a power cut can take away |
| **A second connection through the `unix-excl` VFS** | Built. The process keeps one lock on the file, and both connections share an index in its memory |

`tests/host/test_disk_contract.py` runs the port's promises against the real disk and the simulated one. It also shows that another process stays locked out after a rebuild and after a deletion.
With this change and no other to repair, the simulated test with syncs of 12 s went from failing to passing.

## What it took

- **A cursor that is left half read pins its view,** even after a rollback, and later reads would miss commits. The reader closes every cursor after each work.
- **Checkpoints.** SQLite's own run inside the commit that sets them off, and do not wait for a reader, so a busy one keeps the log from starting over. The writer now makes them after it has answered.
  Each adds three syncs before the next commit, so the log may grow by 16 MiB for each 0.5 s that a commit takes, up to 512 MiB.
- **Emptying the log after a failed sync** can now find the reader in its way. SQLite reports that in a row, and raises nothing, so the writer tries until it is through.
- **The simulator** used to run a write at once and commit it later, on the connection that also reads. It now runs the write when its sync ends. Reads still hang on a *stalled* disk, as they can on a real one.

The witness stays on the writer's thread, where it delays no read.

## Who relied on the order of calls

| Reader | Finding |
|---|---|
| Everything that is loaded at a start | A new incarnation in the same process could miss the last one's pending writes, such as a vote. `Store.open` now waits for them |
| Candidates of islands | A read could find one absent, and report that after its write had ended, so that it passed for damaged. Only what was held at the call can now count as damaged |
| Archive entries | Safe: a label is added after its write, and forgotten before its deletion |
| Known ids | Safe: they leave memory only once they are written |
| The witness's last note | It is read on the writer's thread, after the notes before it |
