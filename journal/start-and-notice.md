# Starting once, and passing notice on

## Where the ticket is kept

A job that was requeued onto empty disks repeated its `start`, and silently began again. No peer can know better, so the record has to be outside the ring:
a file beside the run file, created by a hard link, which fails if the name exists.

The first plan for `--anew` was to delete that file. A batch script runs the same line on every node, and each would then delete the ticket that another had just
written, which is the several rings that the ticket is there to prevent. So tickets are numbered. `--anew` tries the latest, and only when that is refused creates the next,
again exclusively. Left in a script by mistake, it does nothing to a running ring.

A plain `POST /v1/start` has no file. The peer then keeps one in the problem's folder, which is the run file's in the documented layout, and is not on the scratch disk.
That wrote tickets into a test's source folder at once, which is the cost of it.

## How notice arrives

| Option | Verdict |
|---|---|
| The launcher asks the metadata services itself | Three clouds' protocols in the product, and requests to a link-local address from machines that are in no cloud. |
| `--notice-command` | One more option, which does what `kill` does. |
| **SIGTERM only, and a script for the clouds** | Chosen. systemd, Slurm and Kubernetes send it already. |

The script has no default address, and is tested against a stand-in. Azure lists the events of a whole scale set, so it looks for its own name in the same event.

A launcher that exited 0 looked the same whether its peer had left or still counted against the majority. Status 1 means "try again", on which systemd would restart a peer
on a machine that is about to vanish. So it is 3, which the unit does not restart. It is 0 only if the run has finished and [every member has notice](bugs/notice-in-a-finished-ring-exits-0-without-leaving.md).

## The rules as built

A run is started once. `start` records that in a file, `started-RUN_ID.ticket`, beside the run file or in `--dir`. Any number of
repeats, at once or later, then found one ring at most. If the peers know nothing of the run, as after a requeue onto empty disks, a repeat is
refused. `start --anew` then begins again, from whatever islands their disks have. It does nothing to a ring that is running.

Copies of the run file in different folders have a ticket each, so start from one place, and keep that folder. Otherwise a group of empty peers
that cannot reach the ring looks like a new one. Two rings never mix, and `status` names the other once they meet.
`Client.start` keeps the same file if it was given the run file's path. For a request without a ticket, the peer that is asked
keeps one in the problem's folder, if it can write there.

With `--leave-on-exit`, SIGTERM drains the peer. It has 70% of `--grace-s` for that, which is 14 s by default; set the grace to the notice
that the machine gets. An evaluation that outlasts a third of that time is made again by another peer.
Any subset can leave at once, as long as one member without notice is up.

| If | Then |
|---|---|
| Its hand-over is not done after three quarters of that time | It gives up its vote, so that the rest keep their majority. If the time runs out, it saves, stays a member, and exits with status 3 |
| Every member has notice | All wait until their time is over, in case machines join. Then they save, stay members, and exit with status 3 |
| Members that are down would outnumber those that stay | They lose their votes until they are back |
