# Folders of 0.2.0 were refused, and edits of a run file were ignored

**Found by** a model that reviewed the release.

**How it showed.** `run` refused a pitch or `seed_from` folder over `islands.founders`, and refused the changelog's step too. `noisy = true` did nothing under `launch`. The version was still 0.2.0, so pip did not upgrade.

**Cause.** 0.2.0's files lack that setting, and the search file and the run file gave it different defaults. `launch` keeps its own copy of the run file.

**Fix.** The two files share one default. Settings on which peers need not agree are copied, and any other difference is refused. The version is now 0.3.0.dev0.

**Test.** `tests/ring/test_upgrade_steps.py`.

More is in [Upgrades, and a token on loopback](../upgrades.md#edits-of-a-run-file).
