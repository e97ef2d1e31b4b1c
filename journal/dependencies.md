# The code against what it relies on

A model that had written none of the code read it against the documentation or source of its dependencies, and tried
each doubt. Versions: Linux, SQLite 3.40.1, uvloop 0.24, aiohttp 3.14.5, msgspec 0.23, onnx 1.24, Slurm 22.05.

## Mismatches, all fixed

### Vanished machines silenced a live peer

The transport assumed that a datagram leaves the socket's buffer at once. One for a machine of the same subnet waits
there while the kernel asks for its hardware address, 3 s if nobody answers. When the buffer is full, uvloop queues all
that follows, in order (`handles/udp.pyx`, `_send`). Neither loopback nor the simulator can show this.

The experiment ran two real transports in a private network namespace, with a veth pair that led nowhere. One sent
300-byte datagrams to absent addresses, and then 40 to the other transport over 4 s. The buffer was set to 212,992
bytes, the usual `wmem_max`. One run each:

| Absent machines × datagrams | Before | Before, with a 1 MiB buffer | After |
|---|---|---|---|
| 18 × 5 | no delay | no delay | no delay |
| 290 × 1 | no delay | no delay | no delay |
| 290 × 2 | 3.07 s late | no delay | no delay |
| 290 × 8 | none of 40 arrived | 3.05 s late | no delay |

A peer is suspected after about 3 s, and polling a 600-machine ring that has lost half of its machines can send that
much. A larger buffer needs root and only moves the threshold. Now, while uvloop holds anything back, each datagram goes
from a socket of its own, at most 10,000 in 2 s. The one datagram that found the buffer full still waits, and a knock
sent that way gets no answer; both are repeated anyway. No whole ring was run on such a network.

### A locked database looked empty

`SQLITE_BUSY` counts as a passing error, and a read that fails gives "nothing stored". With another process's
connection open on `peer.db` for the first 5 s, a ring of one that had been running reported `new`, "First start.",
0 archive entries and the state `waiting`, and stayed so after the lock was gone. The folder's lock does not keep out an
`sqlite3` shell. The process now exits 1 instead, and its launcher tries again.

### A passing read error emptied the database

The code expected a failed read to be `SQLITE_IOERR`. With `strace -e inject=pread64:error=EIO`, one failure comes out
as "database disk image is malformed", which starts a rebuild. With the failures continuing, the rebuild replaced 103
intact entries by none. The guess had been that an outage would fail the new file's sync too, but it need only end first.

A rebuild now reads the whole file before and after, which takes 0.1 s for 383 MB in the page cache. It is given up, and
tried again, if something unreadable has become readable. Bad sectors stay unreadable, so they still lead to a rebuild.
An outage that begins and ends within the salvage is covered only in that the first reading has cached the file.

### Smaller ones

| What | Source or experiment | Now |
|---|---|---|
| A data folder that already existed, as one that a launcher made, never had its own directory entry synced. | fsync(2); no power cut was tried | Every folder on its path is synced once. |
| A connection kept one AES-GCM key for life. At 170 KB/s for three weeks that is 310 GB; 16 MiB weights go far beyond. | TLS 1.3 allows 2^24.5 full records, 390 GB (RFC 8446 section 5.5, as several implementations quote it) | A new key every 64 GiB |
| `aiohttp>=3.12` was never tried. With 3.12.15 a malformed URL, sent with no token, escapes the parser as a traceback. | The test of damaged requests also fails with 3.13.5 and 3.14.0. | `>=3.14.5` |
| `tomllib` reads integers of any size, and MessagePack holds 64 bits: a 128-bit seed in `problem.options` raised OverflowError. | Tried | Refused in words |
| If `scontrol requeue` failed, the task exited 0 and never ran again. | A stand-in that refuses once | 12 tries, then exit 1 |

## Names

The resolver looked up each HOST:PORT every 30 s, about an eighth of a peer's CPU in a 600-peer ring addressed by name.

- One look-up a host divides that by the peers on a host, and does nothing for 600 separate machines.
- A longer interval would leave a host that has moved unreachable for as long.
- Skipping the look-up while anything is heard from the address fails when another peer's machine inherits the address.

So a look-up is skipped only while datagrams come from a process that was at that address a minute before the last
answer, and never for more than 10 minutes. On a mock clock, a host that keeps talking costs 8 look-ups an hour for all
its ports, where each port cost 120. A look-up of `localhost` takes 63 µs of CPU, and noting a sender 0.3 µs. The
600-peer ring was not measured again.

## What held

| Subject | Checked |
|---|---|
| SQLite's syncs | Under strace, a commit syncs the WAL, and the folder is synced after the WAL is created. Exclusive locking is set before the first access, as a WAL without shared memory needs (SQLite's `test/e_wal.test`). |
| A failed sync | With one `fdatasync` failing, that write failed and the next succeeded. After an abrupt exit exactly the acknowledged rows were there. strace does not drop dirty pages, as a real failure can. |
| uvloop | Errors of a datagram socket go to `error_received` and leave it open (`handles/udp.pyx`). An immediate send error used to close it (uvloop pull request 601). |
| TaskGroup | `create_task` raises once the group is aborting (`asyncio/taskgroups.py`, 3.11 and 3.13). The peer closes its RPC before it ends the group. After a task's failure a message can slip in between, which costs a log line. |
| Datagram keys | One key a process and a counter for the nonce. 200 full datagrams a second for three weeks are 400 GB, about TLS's bound, and most are far smaller. |
| msgspec | 17 awkward bodies (integers of 4,300 digits, 1e999, lone surrogates, 130,000 brackets) were refused cleanly or kept their id through a round trip. That matters, since any other exception in a request stops the peer. |
| ONNX | Gates are z, r, h and i, o, f, c, and the bias is W's then R's (`defs/rnn/defs.cc`), as in `cells.py`. |
| Slurm | The warning may come 60 s early and, with `B:`, reaches only the shell. A preemption's first SIGTERM goes to tasks and not to the script (sbatch(1), slurm.conf(5)). |
| Python 3.13.0 | The host, web, model and peer tests pass, TLS included; the browser test was left out. |
| Python 3.12.1 | The host, web, model and ONNX tests pass with uvloop 0.21, msgspec 0.19, cryptography 45, numpy 2.0, onnx 1.17 and onnxruntime 1.20, but for the aiohttp case above. |

## Limits that remain

- `network-online.target` waits for whatever the network manager chooses (systemd.special(7)). If the unit starts before
  the machine has its address, the peers exit 2 and systemd leaves them down.
- `integrity_check` holds the disk's one thread, after each start and every 6 hours: 2.6 s for 383 MB read cold from this
  machine's disk, 0.2 s warm. The peer commits nothing meanwhile.
- Nothing was tried on a network file system.

## The protocols

The same reading went through `peer/`. These faults were shown by experiment; [bugs.md](bugs.md) has their fixes.

- When `evaluate` raised at once for a moment, as when a file server restarts, all three peers of a healthy ring reached
  500 failures in a row and exited 2 within a second. No launcher restarts such a peer.
- The salvage gave up after 5,000 unreadable row ids, but row ids only grow. With one page of 800 candidates zeroed, it
  rescued 791 from a fresh table and none from one that had seen 8,000 replacements.
- A structure with a `numpy.str_` in it, which `numpy.random.choice` gives, could not be encoded.

The simulator found nothing in these: 16 MB weights; nine copies on nine peers with two leaving; 25 restarts and then
the oldest disk; two peers paused for 850 s; syncs of 60 s; a full archive budget. After 3,000 s of 30% churn a minute
on 10 peers, the largest collections in any part were the archive's index (485) and the capped history (290), and no
disk held candidates that no manifest named.
