# What leaves a machine

## The problem

Four pieces of code chose files to send: the snapshot, a `Command`'s template, and the packages and the inputs of `up`. Only the first knew all the rules. Models that tested 0.6.0 got `.env`, `credentials.json`, ignored files and files of mode 0600 onto other machines through each of the other three.

## The design

`evaluate/project/outgoing.py` has one function, `staying`, which gives the files that stay and why. Its callers differ only in what they do with the answer, since a file must never be missing in silence.

| Sender | A file that stays | Why not otherwise |
|---|---|---|
| The snapshot | Is left out. `Snapshot.withheld` names those that the user has not asked to leave out | As before |
| A template, from a search file | Refuses the load, on whichever machine lacks it | Copying it from the project would work on the first machine, and every joiner would then score another problem |
| A template, under `minimize` | Is held for local evaluations. With `listen` the call is refused | The same |
| A declared input in such a template | Is read from the disk, and not held | Each machine has its own |
| A package of the user's | Is left out, and named. Its bytecode is never sent | An import that needs it fails loudly |
| The inputs of `up` | Refuse the host that would need the copy | Taking them out of the inputs' hashes would change those of every stored run, and `ignore = ["*.csv"]` beside `inputs = ["data"]` would unpin the data |

`Snapshot.left_out` could not serve in place of `withheld`: it has no reasons, and a file that an update has ignored is not in the run file's `ignore`.

Packages from an index are sent whole, since their tests hold sample keys. One that pip has installed from a folder is judged by its files there, or by the snapshot if that folder is in the project, as its copies have lost their modes. One from a wheel's file is sent whole.

## What no design can do

Under `umask 077` a secret with an unusual name and no known form is like any data file in name, mode and contents. Only its owner can tell, with `ignore`.
