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

**What is left.** Data that is left out is undeclared, which `try` and `init` say if the problem reads it. Under `umask 077` a secret with an unusual name is sent. A machine that has already joined cannot know what the first one has since made private.

**Tests.** `tests/host/test_private_files.py`, `tests/ring/test_private_files_stay.py` and `tests/ring/test_later_ignores.py`.
