# Changing a run, as an operator meets it

The peers agree on their members in epochs. This is about the layer above: folders, launchers and commands, once an id is no longer
known before the process starts.

## Which folder does a launcher take?

The aim was one command for every machine. On a local disk that is trivial. On a shared one, a requeued job must find the folder that it
had, on whichever node it lands, or the old member stays down for ever and holds up the finish.

| Name the folder by | Fails when |
|---|---|
| Host name or address | A requeue or DHCP changes it. Every move makes a new member and abandons the old one. |
| The peer's id | The id is not known until the process runs, and the folder is locked by then. |
| A number that the user gives | It is the count to work out that we wanted to be rid of. |
| The first folder that nobody runs | A dead NFSv3 client's lock makes its folder look taken. |

We take the last: members before peers that have left, and this machine's own before another's. The launcher holds a lock of its own on
the name, since the peer's lock is free for a moment at each restart. The NFS case costs a new member and a `retire`, and nothing is lost.
The batch script avoids even that by passing its array index as `--machine`, which brings the existing takeover back in.

## The folder's marker

A folder's marker names its peer. A retired peer that returns gets a new id in the same folder, while its launcher still passes the old
`--id`. Renaming the marker would refuse that launcher, and leaving it would refuse the new id. So a folder keeps one marker for each id
that it has had, and the database has the last word.

## How a launcher knows that a peer has left

A drained peer exits 0, as does one that got SIGTERM and must be restarted. The event log says which, but a full disk is one of the
reasons to drain. So the launcher asks its peers for a special exit status, and reads the log only for a process that it adopted.

## Confirming

Rules that end the run at once need `--confirm`. `evoring run` confirms by itself when its search file has changed: 0.2.0's scripts do
that, and since a finished run can be continued, correcting the file undoes the mistake.

`drain` at first refused the whole list if one peer was down. Under the standard churn 3% are down at any time, so a drain of 300 would
almost never have been accepted. The command now drains those that are up, names the rest, and exits 1.

## What only real processes showed

- A wiped newcomer never got its id back. The member that it asked first probed the old address, which takes 1.75 s when nothing
  answers, and the applicant gave up on each request after 1 s.
- A newcomer that was cut off 0.3 s after it joined evaluated nothing for 12 s. It keeps its evaluator free until its first result has been
  checked by others, and waited for each unreachable checker in turn. Letting it go on once the check is overdue cured that in the
  simulator, at 0.5 s an evaluation. It was not enough at 600 peers: results that wait count against the look-ahead, so four newcomers made six
  cheap ones and idled for up to 16 s more. Lifting that limit would let cheap results fill the memory. The vote itself should end sooner, by
  asking all checkers at once when the first is silent; that is not built.
- A drill on one machine audited 1.3 s after the finish, when status still lacked one evaluation: counts travel with the token. It now
  waits 3 s, as the simulator does.
- Judging the 600-peer logs with a later commit gave false breaches. The config had gained a field, so its digests no longer matched those in the logs.

[Earlier figures](earlier-figures.md#growing-and-shrinking) has the figures. A change of 300 is over in 13 s where 120 are allowed, and costs the others
6 to 10 points of goodput for that long where 3 are allowed. Pacing the copies would probably trade the one for the other; we have not tried it.
