# Private files went to joiners and backups

**Found by** a model's audit of 0.5.0.

**How it showed.** `credentials.json` and `.streamlit/secrets.toml`, both of mode 0600 beside code of 0644, entered the snapshot. So they reached every joiner and every backup, readable by all. Only the start-up line named them.

**Cause.** The snapshot kept out only what a list of names or a key's own text gave away. It ignored the one thing that the user had said about the file.

**Fix.** A file, or a folder, that fewer users may read than may read the problem's code is left out of a new snapshot, with a warning. Evaluations on the machine still find it, as they do an ignored file. `ignore = ["!NAME"]` puts it in.

- **The yardstick is the factory's module,** or else the commonest mode among the project's modules. The most open module would not do: one vendored file of 0644 would make a whole project under `umask 077` private.
- **Under `umask 077`** modes say nothing, so a few usual names of credentials count too. They count at any mode, since a machine that has only the snapshot cannot see the original's.
- **`!` is `.gitignore`'s spelling.** A setting of its own would have needed an argument of `minimize`, a place among the editable settings and outside the ring's terms, and a way from the search file into updates and forks. `ignore` has all of those.
- **Snapshots that exist** record no modes, so they are judged by the project's files whenever they would leave: for each request of a joiner, and for each backup. [Files that are ignored later](file-ignored-later-is-sent.md) take the same way.

**The option that lost** was to keep such files in the snapshot, and refuse `--listen` and `backup` until each is named or ignored. That would pin private data on the first machine. But the commonest case, a login that the fitness never reads, would then stop a nightly backup.

**What a second model broke.**

| Case | Result | Fix |
|---|---|---|
| One row of a table of mode 0600 is edited between two sittings | The reference still repeated, so scores mixed with exit status 0. 0.5.0 had held the run | `Snapshot.private` pins such files by hash, and the watch treats them as the snapshot's |
| A joiner does without the table, which few structures read | It was admitted, noisy or not | The same. If `init` saw the file read, `join` refuses at once |
| A link into a folder of mode 0700, or to `credentials.json` | It was sent | The way to the target counts, but for the home folder and `~/.cache`, which systems close |
| The user answers a refusal by moving the file away | Its stored copy was sent, as the mode had gone | Refusals are remembered beside the snapshots |
| A join of 4,000 files | 84 ms of the peer's processor for each, mostly to parse the run file as a possible search file | Parses are cached by content: 4 ms |

A file of up to 256 bytes gets the slow hash of a variable, since it may be a password. Files with the names of credentials get none, so they can be renewed.

**What is left.** Under `umask 077` a secret with an unusual name is sent. A machine that has already joined cannot know what the first one has since made private.

**Tests.** `tests/host/test_private_files.py`, `tests/ring/test_private_files_stay.py` and `tests/ring/test_later_ignores.py`.
