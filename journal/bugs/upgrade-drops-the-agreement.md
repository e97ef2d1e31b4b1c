# An upgrade dropped the agreement of a ring that had removed a member

**Found by** the outside check: `upgrade-and-grow`, beginning on 0.3.0. It is skipped unless an earlier version is named.

**How it showed.** Peer 5 was retired, and the other five were stopped and upgraded. They then refused every command, as they had "yet to hear from peers 5".

**Cause.** The account of a former member had gained a field, which changed the digest of every config that lists one. The stored agreement names its config by that digest, so it passed for damaged and was begun anew.
The ring thereby forgot that the previous voters' epoch was over. It would also have forgotten a promise or an accepted proposal. The stored sample of format 3 lists no former member, so no test saw it.

**Fix.** The field is left out of the digest while it is unset, like every other new field of a config.

**Not chosen.** A migration could rewrite the agreement's digest, but not those in `ancestors`. A peer that is one epoch behind would then take the ring for a fork.

**Test.** `tests/stored/test_proposals.py` has a digest that 0.3.0 computed. The scenario now passes.
