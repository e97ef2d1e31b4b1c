# Others could read what evaluations print

**Found by** a model that tested the clients.

**How it showed.** The viewing key cannot read logs, but `/v1/failures` gave it the last 2,000 bytes of a failed evaluation's output. `peer-I.log` had mode 0644.

**Cause.** The output is quoted in a failure's traceback. The log was opened with the default mode.

**Fix.** Without the `api_token`, the quoted lines are left out of the failures and of a page's last look, and the history's tables of failures are refused. A log and its older part get mode 0600, also if they exist.

**What failed first.** A second model still read 80 characters in the message of a `Command`'s refusal. Those messages now have output only in their quoted lines.

**Tests.** `test_the_viewing_key_reads_no_output_of_failed_evaluations` in `tests/web/test_api.py`, and `test_only_its_owner_reads_a_peers_log` in `tests/host/test_outgoing.py`.

**Cost.** The dashboard shows the error and the traceback, and names `evoring failures` for the output.
