"""A stopped run's counts, from its peers' progress tables and from their states, which are saved far more often."""

from collections.abc import Sequence

from evoring.model.causes import latest
from evoring.model.gaps import Count
from evoring.model.views import Sample
from evoring.peer.island_replication.manifest import Head
from evoring.peer.membership.config import Config
from evoring.peer.membership.totals import Account, Totals
from evoring.peer.search.tallies import account_in
from evoring.peer.termination import progress
from evoring.results.seal.seal import Progress


def progress_of(
    config: Config, tables: Sequence[progress.ProgressSnapshot], heads: Sequence[tuple[int, Head]], sign: float
) -> Progress:
    totals, counts = dict.fromkeys(config.by_id, Totals()), dict.fromkeys(config.by_id, Count(0))
    for row in sorted((row for table in tables for row in table.rows), key=lambda row: (row.incarnation, row.tick)):
        if row.peer in totals:
            totals[row.peer], counts[row.peer] = row.totals, Count(row.evaluations, row.session, row.made)
    known: dict[int, Account] = {}
    accounts = [each for table in tables for each in table.former.items() if each[0] not in totals]
    for peer, account in (*accounts, *((owner, account_in(head)) for owner, head in heads)):
        known[peer] = account.merge(known.get(peer, account))
    for owner, head in heads:
        if owner in totals:
            vector, totals[owner] = head.stamp.vector, totals[owner].merge(known[owner].totals)
            if vector.evaluations > counts[owner].evaluations:
                counts[owner] = Count(vector.evaluations, vector.current.session, vector.current.evaluations)
    # Every peer keeps samples of the run's progress, and the one that saw the most has the best account.
    longest = max((t.history for t in tables if t.history), key=lambda h: (h[-1].evaluations, len(h)), default=[])
    clocks = [table.elapsed_s for table in tables if table.counts_from_s == config.finished_after_s]
    clocks += [head.clock[1] for _, head in heads if head.clock[0] == int(config.finished_after_s)]
    total = Totals.sum([progress.former_total(config, known), *totals.values()])
    if config.by_id.keys() - {row.peer for table in tables for row in table.rows}:
        # In a large ring, a folder has the rows of one group only, beside the sum of all.
        sums = (table.sums.total for table in tables if table.sums)
        total = max([total, *sums], key=lambda each: each.evaluations)
    return Progress(
        counts,
        total,
        max([config.finished_after_s, *clocks]),
        latest(cause for table in tables for cause in table.causes),
        [Sample(s.elapsed_s, s.evaluations, None if s.best_score is None else s.best_score * sign) for s in longest],
        {peer: more for peer in counts if (more := totals[peer].evaluations - counts[peer].evaluations) > 0},
    )
