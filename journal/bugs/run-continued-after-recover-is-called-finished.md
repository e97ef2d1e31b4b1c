# Launchers ended a run that had been continued after `recover`

**Found by** a model that tested the operator's tools.

**How it showed.** A batch job finished on five tasks, and was submitted again on two, with `recover` and `continue`. After `--linger-s`, both launchers stopped their working peers and exited 0, at 843 of a million evaluations. `export --dir` read the disks of the running ring.

**Cause.** A launcher learns of a finish that it has missed from the folders of stopped peers. Those that were given up are a majority of the old config, and say "finished" for ever.

**Fix.** If they say so, the running peers' folders are read too. A config there that is not older must also have finished, with most of its voters stopped.

**Test.** `tests/ring/test_continued_without_most.py`.

**Cost.** In such a run each launcher copies one running peer's database every 5 minutes, to read it.
