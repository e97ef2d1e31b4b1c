# `minimize` sent what the user had removed before any machine joined

**Found by** a model that tested the clients as an ordinary user.

**How it showed.** The call said that it would send `tokens.txt`. The user stopped it, deleted that file, took a password out of the script, and called again. The first machine to join got both.

**Cause.** Later calls kept the first copy so that invitations would stay good, even if nobody had used one.

**Fix.** Until a machine has joined, the copy is kept only if every file in it is unchanged. Otherwise it is made anew, and the old one is deleted, since an earlier invitation could still fetch it.

**What failed.** A model that tested the fix found that it cost running trainings their checkpoints, which were tied to the copy's name. The caller's now depend only on its declared inputs and on what it reads. That model also saw that an old command line was still sent, so that is compared too.

**Tests.** The last three in `tests/optimize/test_listen.py`.

**Cost.** Any edit before the first join, even of the budget in the script, voids an invitation that was already handed out.
