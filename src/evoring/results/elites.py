"""The front and the niches of a run that has stopped, from its folders or from a backup."""

import msgspec

from evoring.model import elites, views
from evoring.model.search import Run
from evoring.results.collect import is_in_reach
from evoring.results.held import doubted_in
from evoring.results.seal.seal import Sealed


def elites_of(run: Run, source: Sealed, kind: elites.Kind) -> views.Elites:
    """One of which no intact copy is left has no structure, and makes the list incomplete. Raises InvalidInput."""
    resolution, seal = elites.resolution(run.problem, kind), source.seal
    kept, refs = seal.elites()
    members = kept.front if kind == "front" else kept.niches
    others = [ref for label, ref in refs.items() if label.id not in members]
    refs = {label: ref for label, ref in refs.items() if label.id in members}
    read, whole = {}, set(others)
    for record in source.records([ref for ref in refs.values() if ref]):
        read[record.ref] = msgspec.json.decode((body := record.open()).structure), body.metrics
        whole.update([record.ref] * is_in_reach(record, source.folders))
    listed = []
    for label in sorted(refs, reverse=True):
        traits, described = elites.unpack(label.traits), read.get(refs[label], (msgspec.UNSET, msgspec.UNSET))
        fields = label.id.hex(), label.score * seal.sign + 0.0, label.is_archived, traits.objectives, traits.niche
        listed.append(views.Elite(*fields, *described))
    coarse = elites.too_coarse(run.problem, [each.objectives for each in listed]) if resolution else ()
    is_complete = seal.lacks_elites(whole) not in (True, kind) and not doubted_in(source)
    return views.Elites(listed, len(seal.unread), is_complete, resolution, coarse)


def doubts_about(found: views.Elites) -> list[str]:
    doubts = [] if found.complete else ["incomplete: results that belong in this list may be missing from it"]
    doubts += [f"the front spans few steps of {name!r}; `steps` gives a new search finer ones" for name in found.coarse]
    return doubts + [f"{found.unreachable} of the peers could not be read"] * bool(found.unreachable)
