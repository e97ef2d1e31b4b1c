"""A peer's Prometheus metrics. They come from what the peer already knows, unless its counts are out of date.

`evoring_peer_*` describes the peer that is scraped. `evoring_ring_*` is the whole ring as that peer knows it, so
scraping any few peers covers all of them. No metric names the best fitness: only a poll may say that.
"""

from collections.abc import Iterator, Mapping
from typing import NamedTuple, get_args

from prometheus_client import CollectorRegistry, ProcessCollector, generate_latest
from prometheus_client.metrics_core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from evoring.model import views

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"

_STATES = ("waiting", "running", "finished")


class Readings(NamedTuple):
    peer: views.ThisPeer
    status: views.Status


def render(readings: Readings, run_id: str, now: float) -> bytes:
    registry = CollectorRegistry()
    registry.register(_Families(readings, run_id, now))
    return generate_latest(registry)


class _Families(Collector):
    def __init__(self, readings: Readings, run_id: str, now: float) -> None:
        self._peer, self._status = readings
        self._run_id = run_id
        self._now = now

    def collect(self) -> Iterator[Metric]:
        yield from self._of_peer()
        yield from self._of_ring()
        yield from self._of_zones()
        for family in ProcessCollector(registry=None).collect():
            family.samples = [each._replace(labels={"run": self._run_id}) for each in family.samples]
            yield family

    def _of_peer(self) -> Iterator[Metric]:
        peer = self._peer
        yield self._family("peer_info", "Which peer this is.", {"" if peer.id is None else str(peer.id): 1}, by="peer")
        yield self._family("peer_voting", "1 once this peer has caught up and votes.", peer.voting)
        yield self._family("peer_done", "1 once this peer has reported done.", peer.done)
        yield self._family("peer_evaluations_total", "Evaluations in this peer's state.", peer.evaluations)
        yield self._family("peer_failures_total", "Those of them that failed.", peer.failures)
        yield self._family("peer_outbox", "Results waiting to be archived.", peer.outbox)
        yield self._family("peer_archive_entries", "Archive entries on this peer's disk.", peer.archive_entries)
        yield self._family("peer_archive_bytes", "Their size.", peer.archive_bytes)
        yield self._family("peer_missing_copies", "Those of them that lack a confirmed copy.", peer.missing_copies)
        yield self._family("peer_state_copies", "Other peers with a fresh copy of these islands.", peer.state_copies)
        yield self._family("peer_sent_bytes_total", "Bytes sent to peers.", peer.sent_bytes, by="kind")
        yield self._family("peer_sent_messages_total", "Messages sent to peers.", peer.sent_messages)

    def _of_ring(self) -> Iterator[Metric]:
        status, restarts = self._status, self._status.restarts
        states = {state: state == status.state for state in _STATES}
        counts = {"up": status.up, "down": len(status.down), "retired": len(status.retired)}
        counts |= {"not_done": len(status.not_done), "all": status.peers}
        counts |= {"joining": len(status.joining), "leaving": len(status.leaving)}
        by_outcome = {outcome: restarts.last.get(outcome, 0) for outcome in get_args(views.Outcome)}
        losses, lost_at = {"recovered": restarts.recovered, "lost": restarts.lost}, restarts.lost_at
        token_age_s = None if status.token.last_seen is None else max(0, self._now - status.token.last_seen)
        obstacles = {kind: sum(each.kind == kind for each in status.obstacles) for kind in get_args(views.ObstacleKind)}
        yield self._family("ring_state", "1 for the state that the run is in.", states, by="state")
        yield self._family("ring_peers", "The members, and the latest that were retired.", counts, by="state")
        yield self._family("ring_epoch", "Rises with each agreed change.", status.epoch)
        yield self._family("ring_margin", "How many more voters can fail before the majority is gone.", status.margin)
        yield self._family("ring_evaluations", "Evaluations; a crash can roll some back.", status.evaluations)
        yield self._family("ring_counts_age_seconds", "Time since the peers reported the counts.", status.counts_age_s)
        yield self._family("ring_cost", "The sum of the costs that the problem has reported.", status.cost)
        yield self._family("ring_failures", "Evaluations that failed.", status.failures)
        yield self._family("ring_evaluations_per_second", "The recent rate.", status.evaluations_per_minute / 60)
        yield self._family("ring_goodput_ratio", "Evaluator time that went into kept results.", status.goodput)
        yield self._family("ring_waste_ratio", "Where the rest went.", dict(status.waste.items()), by="use")
        yield self._family("ring_recent_goodput_ratio", "The same, in the last minute.", status.recent_goodput)
        yield self._family("ring_recent_waste_ratio", "Likewise.", dict(status.recent_waste.items()), by="use")
        yield self._family("ring_elapsed_seconds", "How long the run has been running.", status.elapsed_s)
        yield self._family("ring_remaining_seconds", "Time to the first stop rule, if known.", status.remaining_s)
        yield self._family("ring_stall_seconds", "Running time since the best improved.", status.since_improvement_s)
        yield self._family("ring_lineages", "Lineages that head an island.", status.lineages)
        yield self._family("ring_success_ratio", "Recent children that beat their parents.", status.success_share)
        yield self._family("ring_gains_ratio", "Recent new bests.", dict(status.gains.items()), by="island")
        yield self._family("ring_wide_ratio", "The wide island's share of the children.", status.wide_share)
        missing = status.missing_copies - status.missing_files
        yield self._family("ring_missing_copies", "Archive entries that lack a confirmed copy.", missing)
        yield self._family("ring_lost_entries", "Acknowledged entries that no member has.", status.lost_entries)
        yield self._family("ring_unfound_entries", "Entries that no peer in reach has.", status.unfound_entries)
        yield self._family("ring_entries_at_risk", "Acknowledged entries in one zone only.", status.entries_at_risk)
        oldest_s = status.under_replicated_s
        yield self._family("ring_under_replicated_seconds", "The longest that anything has lacked copies.", oldest_s)
        yield self._family("ring_restarts", "Peers by the outcome of their last start.", by_outcome, by="outcome")
        yield self._family("ring_losses", "Starts in the whole run that reported lost work.", losses, by="outcome")
        yield self._family("ring_lost_state_timestamp_seconds", "The latest start that lost its state.", lost_at)
        yield self._family("ring_token_generation", "Rises when the token is replaced.", status.token.generation)
        yield self._family("ring_token_age_seconds", "Time since this peer heard of the token.", token_age_s)
        yield self._family("ring_obstacles", "What `evoring status` reports as wrong.", obstacles, by="kind")

    def _of_zones(self) -> Iterator[Metric]:
        zones, lost = self._status.zones, self._status.lost_zone
        for name, meaning, values in (
            ("peers", "The members in each zone.", {each.name: each.peers for each in zones}),
            ("up", "Those of them that are up.", {each.name: each.up for each in zones}),
            ("evaluators", "The evaluators of those.", {each.name: each.evaluators for each in zones}),
            ("outlasted", "1 if a majority is up without it.", {each.name: each.is_outlasted for each in zones}),
            (
                "lost",
                "The peers that a retired zone had, until it is replaced.",
                {lost.name: lost.peers} if lost else {},
            ),
        ):
            yield self._family(f"ring_zone_{name}", meaning, values, by="zone")

    def _family(self, name: str, meaning: str, value: float | Mapping[str, float] | None, by: str = "") -> Metric:
        kind = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
        family = kind(f"evoring_{name}", meaning, labels=["run", by] if by else ["run"])
        if isinstance(value, Mapping):
            for label, each in value.items():
                family.add_metric([self._run_id, label], each)
        elif value is not None:
            family.add_metric([self._run_id], value)
        return family
