# `up` failed on hosts as labs and clouds have them

**Found by** models that read the manuals of sshd, NFS and logind, and other projects' reports, and then built such hosts.

| Host | What happened | Fix |
|---|---|---|
| A home with a script `select.py` | It was imported, and so run | Python starts with `-I` |
| Behind a jump host | sshd dropped some of 28 handshakes | Those are tried again, eight at a time, once all first tries have ended; sooner, they were dropped again. The first still go at once, or dead hosts would hold up the rest |
| A home on NFS | A shared lock on a file that was open only for writing failed | It is opened for reading too |
| A project on NFS | After a rescoring, a peer took its own `flock` for a rival's claim | The writer locks only the byte before the claims |
| A cloud's, behind a gateway | `up` dialled the private address | It also tries the name that `ssh -G` gives, and remembers that for `--dir` |
| With `KillUserProcesses=yes` | `up` exited with 0, and no peer ran | It asks each peer that it has started once more, 2 s after the logout |
| With an empty folder at the project's path | No input was sent | That folder counts only if it has the inputs |

**Cost.** An `up` that starts a peer takes 2 s longer. A peer that takes longer than that to end after the logout is not noticed.

**Tests.** `tests/fleet/test_steps.py`.
