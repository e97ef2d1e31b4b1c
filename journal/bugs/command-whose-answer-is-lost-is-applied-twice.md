# A command whose answer was lost took effect twice, and undid a later one

**Found by** a model that tested the fixes for submits, commands and exports.

**How it showed.** A client set a budget of 2,000 evaluations, and the answer was dropped. An operator saw 2,000 and raised it to 1,000,000. At its timeout the first client moved on and set 2,000 again, and the run finished there.

**Cause.** The [revision](timed-out-command-undoes-later-one.md) voids a try that comes late, but on a 412 the client takes up the new revision. Nothing told the ring that it had carried this command out already. In the same way a repeated `stop` ended a continued run, and a repeated `continue` took up a run that had finished again.

**Fix.** The client gives each command a random id for all its tries, as do the commands that wait. The config keeps the last 256, and a command that is among them succeeds and changes nothing. `stop` makes no epoch, so its id waits in the run state until a `continue` moves it into the config.

**Test.** `tests/ring/test_lost_answers.py`.

**Cost.** The config and the run state each have one more field, of at most 2.3 KB. A command that the ring may have forgotten [is not repeated](forgotten-command-is-repeated.md).

**Tried and failed.** Rejected without being built: giving up with `Unsure` when the revision has moved after a doubtful try. The caller could then only repeat it blindly.
