# A retired peer that ran `recover` never finished

**Found by** the simulator, with seeds 131006297, 131007420 and 131009445.

**How it showed.** A member was retired, and came back before a config had removed it. Then all the others went for good. `recover` there succeeded, but the peer evaluated nothing, and the run never finished, not even after `stop`.

**Cause.** The mark of a retired member is carried over to every later config that has the member. The ring then had one member, which was retired and done.

**Fix.** If a config has only retired members, their marks and done reports are dropped. Only `recover` can lead to such a config.

**Test.** The scenario `elastic-131006297`. The checker now lets a peer evaluate after its done report if it has followed such a config.

**Cost.** None.
