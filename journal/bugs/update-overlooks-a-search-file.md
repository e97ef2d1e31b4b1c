# `update` shipped a file that a search file withheld

**Found by** a model that looked for more of a kind that a tester of the real folder had found.

**How it showed.** A new password file entered the snapshot if the search file had a slip in it, had been renamed, lay outside the project, declared the file, or had a sibling that looked more like the run's.

**Cause.** It chose among the old names of search files, and skipped any that did not load.

**Fix.** A new file stays out if any search file of the project withholds it. One that does not load stops the update.

**Test.** `tests/host/test_what_an_update_takes.py`.

**Cost.** A new file that only another search of the project ignores or declares stays out too.
