# A bug stops the peer

The simulator stops at any exception, but a real peer logged one in a handler or a timer and went on, perhaps with a merge half applied. We
considered cancelling the node's tasks. A commit can run in the turn of the loop before that takes effect, so the process syncs its event log and
exits at once instead.

The loop also waited 50 ms for each milestone of the event log, and 4.9 s when 100 peers were retired on a slow disk. That wait covered the write
and not the sync. Now the database's thread waits for the sync before it commits, for at most 0.5 s, and the loop waits for nothing. Standard error is
often a file too, so it is written on a thread as well.
