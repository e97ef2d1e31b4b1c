# A launcher that the ring does not depend on

`evoring run` and `evoring launch` must be free to die at any moment, and the same command must then find the peers
that are still running. They share one supervisor, which never talks to a peer. `run` adds what an operator would do,
through the HTTP API.

## Knowing that a process is still our peer

A process id in a file may name some other process after a reboot, and a launcher sends signals to it. Asking the
peer over HTTP says nothing about a peer that is starting or paused. We weighed comparing the process's start time,
and chose a lock: the launcher takes `flock` on `peer-I.lock`, hands the descriptor to the new process and closes its
own. The lock lasts exactly as long as that process, and a recorded id is used only while it is held. Nothing needs
cleaning up after a kill.

One gap is left. A launcher that is killed between the spawn and the writing of the id leaves a peer that the next
launcher knows to be alive and cannot signal. The same holds for a peer that was started on a full disk.

Peers get a session of their own and write to a file, not a pipe, so a closed terminal cannot reach them. The price
is that Ctrl-C does not reach them either: the launcher passes it on as SIGTERM. We count SIGTERM to the launcher as a
request to stop the ring, as `timeout`, systemd and Slurm mean it. SIGKILL and SIGHUP leave the ring running.

## Ports

The usual way to find a free port is to bind port 0 and close the socket. We counted how often a batch of ports found
that way held the same port twice, in 100 batches of each size:

| Ports (peers) | Bind and close | Bind and hold |
|---|---|---|
| 24 (12) | 0 | 0 |
| 128 (64) | 48 | 0 |
| 1,200 (600) | 100 | 0 |

So the launcher holds each port with a TCP socket that is bound with `SO_REUSEADDR` and never listens. Linux lets the
peer listen beside it, and passes over the port when it looks for a free one. The hold lasts while a peer is down, so
a link to the dashboard stays good. UDP ports are checked but not held, as the peer could not bind beside the hold.

## Starting once

Empty peers wait for `start`, so that a wiped ring cannot pass for a new one. A launcher that called `start` whenever
it saw "waiting" would undo that. It writes `started.json` first, and calls `start` after. In the other order, a crash
in between followed by a wipe would silently begin again; in this order, the worst case is a refusal that says how to
go on. It believes "waiting" only when every peer votes and says so, since one peer on an empty disk says "waiting"
until it has caught up.

The same file keeps the stop rules that the search file last gave. Comparing the search file with the ring's rules
instead would undo `evoring stop-rules` at each resume.

## Slurm

One job on 75 nodes is requeued as a whole when one node fails, so we use a job array. Its tasks have no fixed
addresses to join. The launcher already recorded its peers' addresses for `--dir`, so tasks share one folder, and each
joins the eight peers that were started last. The script needs no code for discovery.

On Debian's Slurm 22.05, on one node, three tasks ran 6 peers, with another loopback address after each requeue in
place of another node. One `scontrol requeue` and three requeues at the time limit followed; each restart that we read
in the logs said `resumed`, and all tasks ended COMPLETED with exit code 0. Several nodes and a network file system
are untried.

## What we got wrong

- `evoring start --dir DIR --wait 60` straight after `sbatch` failed at once, because the folder did not exist yet.
  The first real Slurm run showed it. `--wait` now covers that.
- With `--exit-when-finished`, we took a peer's exit code of 0 for the finish. SIGTERM gives 0 too, and that peer
  would have stayed down and kept the run from finishing. The launcher now looks for `finished` in the event log.
- When no peer of a folder was running, clients advised `evoring run --dir`. On one machine of a large ring that would
  have started all 600 ids a second time. `run` now refuses a folder of `launch`.

The last two were found by reading the code again, and have tests.

## What `run` does when

| When | Then |
|---|---|
| Ctrl-C or SIGTERM | Every peer saves and stops. The same command resumes. |
| The launcher is killed, or loses its terminal | The ring keeps working. The same command takes the peers over. |
| A peer dies | It is started again: at once, then after pauses that double from 0.25 s to 60 s while it keeps dying young. The launcher prints what it resumed from. |
| A peer hangs | The launcher names it and its pid after 10 s. Kill it, and it is started again. |
| A peer refuses to run, as when its data is missing or every evaluation fails | Its message is shown, and it is tried again. If it has done nothing else since the command began, the ring is stopped after 10 s and three tries. |
| `[stop]` has changed in the file | The new rules replace the ring's, even if that ends the run. A finished run goes on under them. |
| The run has finished | Its result is printed again. [`continue`](../docs/changing.md#continue) takes it further. |
| Anything else has changed, or `--peers` | It is refused by name. |
| Every peer's folder is gone | It is refused: a run is started once. Delete `DIR/started.json` to begin again. |
