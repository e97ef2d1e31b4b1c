# A fork kept scores of an undeclared file that only the old peers had seen

**Found by** a model that tested the snapshot.

**How it showed.** One child in twenty read an undeclared file. It was edited, and a fork kept 39 scores of its old contents.

**Cause.** The fork asked only what `init` had seen the problem read.

**Fix.** It also asks the notes in the old folders that `--from` names, and scores everything again if they name an undeclared file. A backup has no such notes, so there only a declaration or `--rescore` helps.

**Test.** `test_a_fork_scores_again_if_only_the_old_peers_saw_an_undeclared_file`.
