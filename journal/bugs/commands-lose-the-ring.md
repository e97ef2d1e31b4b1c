# Commands lost the ring that an invitation or a folder named

**Found by** a model that tested the clients.

**How it showed.** `status invitation.toml --watch` missed the finish. `drain invitation.toml 0 --until-left` failed after it had worked. `stop --dir DIR --wait 60` failed although the ring was back on another node after 11 s.

**Cause.** An invitation's addresses were known only inside `connect`, and a folder's were read once.

**Fix.** `Target.addresses` is the one source, and a client asks it again before each further try. Every watch keeps a request waiting for the finish, and one by invitation follows the members. `drain` waits at most 2 minutes for the processes of those that have left.

**Test.** `tests/cli/test_finding_the_ring.py`.

**Cost.** None.
