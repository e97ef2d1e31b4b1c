# Joined machines left before their results were gathered

**Found by** a model that tested the fixes to gathering.

**How it showed.** The launcher of `evoring run` was paused at the finish. Machines with `--exit-when-finished` exited after 5 s, and its result was incomplete.

**Cause.** They stayed only while a backup was reading them, and did not know that one was due.

**Fix.** The first machine's peers announce the read each second, until `gathered.ok` names this finish.

**Test.** `tests/ring/test_late_gathering.py`.

**Cost.** One more message. If the launcher is killed and its peers live on, the other machines stay until it is run again or those peers stop.

The test then showed a second fault. Without `--listen`, a run that ended before its launcher had noted the newcomer gathered nothing, and said nothing. The launcher now always asks the ring for its members.
