# The launcher quits, with its healthy peers, if its address is away at a restart

**Found by** a model that read the code for faults.

**How it showed** Under `--port 0` the machine's address was away for 3 s, and one of three peers died meanwhile. The launcher stopped the other two and exited 2, after which neither Slurm nor systemd starts it again.

**Cause** The search for a free port reported its failure as wrong input. The launcher tries again only after an error of the system.

**Fix** It is reported as an error of the system. A wrong `--host` is still refused at the launch.

**Test** `test_an_address_that_is_away_is_tried_again` in `tests/launch/test_passing_faults.py`.

**Cost** None.
