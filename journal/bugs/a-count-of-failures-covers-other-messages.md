# A message that occurred 12 times was shown with a count of 19

**Found by** a model that tested the dashboard in a browser.

**How it showed.** One line raised five different messages. `failures` did the same.

**Cause.** A cause groups similar messages, and was named by the last with no sign of that.

**Fix.** A cause has the field `varied`, and is then shown with "(or a similar message)".

**Test.** `test_a_count_of_several_messages_says_so` in `tests/web/test_dashboard_truth.py`.

**Cost.** Counts that earlier releases stored cannot be told apart.

**Rejected.** A count for each message, which is unbounded when messages hold numbers.
