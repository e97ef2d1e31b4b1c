# The snapshot left out ordinary files

**Found by** a model that tested the clients and guards, and one that followed the public docs.

**How it showed.** A data folder with another tool's `export.json`, or a `config.py` with a line `api_token = ...`, stayed out. An edit then mixed 33 old scores with 161 new ones, and a backup lacked the data.

**Cause.** evoring's files were known by a bare name or one line. The pattern for peers' folders also matched `peer-metrics.csv`, and a failed `stat` counted as no file.

**Fix.** Run files, search files and exports are parsed. Backups and peers' folders are known by the marks that evoring writes in them, and a ring's files only beside its empty lock. A read error refuses the snapshot.

**Test.** `tests/host/test_snapshot_selection.py`.

**Cost.** Such a project gets another snapshot, so its next `update` needs `--same-fitness`, and a fork scores old results again.
