# Ignored files were sent to other machines

**Found by** a model that tested the clients and guards, and one that tested the library.

**How it showed.** `ignore=[str(HERE / "private")]` matched nothing, and the folder reached a joined machine. So did an ignored `credentials.py` of a package outside the working folder. A link to `.kube/config` entered the snapshot.

**Cause.** Patterns were compared only with a file's own relative name, and added modules joined the list after the filter.

**Fix.** `Withheld` in `evaluate/project/selection.py` judges every path that a file's links lead through, and the folders above them, against each spelling of a pattern. Added modules pass through it too. Two more cases came from reading: `update` now honours patterns that were added to the search file, and a later call of `minimize` keeps no shipment that holds an ignored file.

**Test.** `tests/host/test_snapshot_selection.py`. The search file's patterns are in `tests/ring/test_updates.py`.

**Cost.** A link into a declared or ignored folder is no longer copied, so other machines need that link too. A `minimize` whose joiners already have an ignored file is refused.
