# After `recover` at a former member, its folder was taken for its former id's

**Found by** a model that tested the operator's tools.

**How it showed.** The peer had id 3 and took id 2. With the ring's only disk present, `best --dir` and `export --dir` were refused, and `export --data` called no rank exact.

**Cause.** A folder has a label for each id that it has had, and the highest was taken for the last. The launcher, export and fork all ask for that.

**Fix.** A peer that takes a lower id marks the higher ones as former, with empty files. The labels stay, since a launcher may still name the peer by one. The local launcher also took a last id of 0 for none.

**Test.** `test_a_folder_is_its_last_ids_though_that_is_not_its_highest` in `tests/host/test_folder.py`.

**Cost.** A file `former-id-N` in such a folder.
