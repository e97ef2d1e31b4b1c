"""What a holder lacks is tallied version by version, and is what a comparison of the manifests would give."""

import random
from types import SimpleNamespace

from evoring.peer.island_replication import admission
from evoring.peer.island_replication.manifest import REF_BYTES, Head, Manifest, SavedState, Session


def a_version(step, refs):
    stamp = SimpleNamespace(vector=SimpleNamespace(current=Session(1, 1, step, step, 0)))
    records = {ref: SimpleNamespace(body=bytes(ref[0])) for ref in refs}
    return SavedState(Manifest(Head(stamp, 0, (), (), ()), b"".join(refs)), records)


def test_the_tally_matches_the_manifests_while_members_replace_each_other(monkeypatch):
    monkeypatch.setattr(admission, "now", float)
    rng, tally, versions = random.Random(0), admission.Admission(None), []
    refs = [rng.randbytes(REF_BYTES) for _ in range(20)]
    for step in range(1, 60):
        for slot in rng.sample(range(len(refs)), rng.randrange(6)):
            refs[slot] = rng.randbytes(REF_BYTES)
        versions.append(latest := a_version(step, refs))
        tally.note_version(latest)
        for copy in versions:
            lacking = latest.manifest.refs() - copy.manifest.refs()
            assert tally._lacking_bytes(copy.manifest) == sum(ref[0] for ref in lacking)
    assert len(tally._gained) <= len(refs)
