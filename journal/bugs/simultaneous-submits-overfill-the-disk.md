# Simultaneous submits put 61 MB into a budget of 10

**Found by** a model that checked a record of clients' requests.

**How it showed.** 150 submits of 400 KB at once were all accepted. One after another, 9 were.

**Cause.** Room was checked before the evaluation, and none was set aside.

**Fix.** The holders reserve the usual size before the evaluation, and the real size before the result is sent (`peer/archive/room.py`). A reservation ends with the pin, a release, or after 60 s. If no holder answers, the submit gets 503; it used to pass.

**Test.** `tests/peer/test_submits.py`, `test_simultaneous_submits_stay_within_the_disks_budget`.

**Cost.** Four round trips for a submit in place of one. A result that is larger than usual can get 507 after it was evaluated. At first, room that was [only reserved](submits-that-fail-make-a-good-one-get-507.md) gave 507 too.

**Tried and failed.** Asking the three holders at once. Each gave its last room to other submits, and all 90 of the test were refused. The owner is now asked first.
