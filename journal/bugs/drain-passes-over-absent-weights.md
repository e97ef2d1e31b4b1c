# A drained peer said that it had handed over weights that were away

**Found by** a model that tested the core.

**How it showed.** Three peers were drained while their `bundles/` was unmounted. After 120 s all exited with 0, saying that they had handed everything over. All 20 acknowledged entries then gave 404, and nothing told the operator to keep the volumes.

**Cause.** An entry whose weights count as lost belongs to no segment, and the hand-over looks only at segments.

**Fix.** A leaver asks whether other members hold each acknowledged entry whose weights it has lost, and stays while none does. When the volumes came back after 160 s, the drain ended within 2 s with all 20 entries. Other results without weights are named in `left_behind`, as unreadable history already was, so the peer exits with 1.

The first fix, which is in `25f3c4a6`, only did the latter. A second model showed that `drain --until-left` still exited with 0, and that is what tells an operator that the machines can go. Having the command watch `lost_entries` would have added 15 s to every drain. A third model found that others' weights which had been away for under two minutes passed for copies, so the leaver now asks for readable ones.

**Test.** The three tests of a drained peer in `tests/peer/test_absent_storage.py`. The script's copy mounts the volumes again, since the drain now waits for that.

**Cost.** If the last copy of an entry is damaged for good, its peer cannot be drained. It must be stopped and retired, as `drain --until-left` says. A peer that lost weights exits with 1 even if other copies exist.
