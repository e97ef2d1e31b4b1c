# Newcomers behind one name found only each other

**Found by** a model that tested the ring's controls.

**How it showed.** Two machines started together with a `--join` name that listed them and three members. They waited for ever.

**Cause.** The resolver stayed at the first address that answered, even an applicant's.

**Fix.** An applicant, and a peer that looks for the absent, also ask all the addresses behind such a name. Letting the name itself keep moving would have broken a member that is known by a name with two addresses.

**Test.** `tests/host/test_resolver.py`.

**Cost.** None.
