# A spent quota looked healthy, and a date in `Retry-After` was ignored

**Found by** a model that used the product as a newcomer would, and one that tested the clients.

**How it showed.** A server gave error 429 for good. The run waited without end, `status` called it healthy, and `failures` knew of none. A server that named its pause as a date was asked again at once.

**Cause.** A rate limit only logged an event, without the server's words. The header was read only as a number.

**Fix.** Once no call has been answered for a minute, or the server asks for such a pause, each refusal is recorded as a failure of breeding, with its error. The date is parsed by `email.utils`.

**Test.** `test_a_ring_says_so_once_every_call_has_long_been_refused` in `tests/peer/test_paid_work.py`, and `test_retry_after_may_be_a_date` in `tests/host/test_paid_calls.py`.
