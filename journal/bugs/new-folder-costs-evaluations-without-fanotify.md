# Without fanotify, another program's new folder cost evaluations

**Found by** a model that ran the scenarios of `python -m blackbox`.

**How it showed.** Four scenarios broke P2 or P8 on a busy machine. A plain Python fitness took turns whenever a peer was launched, and its repeats came 10 s late.

**Cause.** One user gets 128 fanotify groups on that machine, and forcing fanotify off showed the same breaches. Without it, every file that was found in a new folder counted as written and read by the problem. A peer's folder was known as such only once it had a database. A job whose worker left went to the back of the queue.

**Fix.** A process that has loaded no native code needs no fanotify, since the audit hook shows all that it opens. For any other, a file that is only found in a new folder, and is still there, counts only if the problem has programs or helpers or is seen to use that folder. A peer's label marks its folder. A repeat goes to the front of the queue.

**Test.** The tests without fanotify, and `test_a_repeat_goes_ahead_of_the_waiting_jobs`, in `tests/host/test_ordinary_work.py`.

**Cost.** Without fanotify, a clash in a folder that native code makes only once goes unnoticed if it is over before that folder is watched, which takes up to 20 ms. A read of a log still costs a problem with native code a repeat there.
