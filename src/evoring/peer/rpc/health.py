"""Local health, as in Lifeguard: a peer that sees everything run late blames itself or the load, not the others.

A timeout cannot tell slow from dead, and each wrong guess makes more work. So every timeout gains the *slack*, which
follows the round trips to other peers and the lag of this peer's own loop. It takes the median over several peers, so
that one slow peer is still found out. Where packets are lost, a verdict on a peer takes more tries.

The median says nothing of a peer in another site. So each peer also has a *distance*: the shorter of its last two round
trips, which one late answer does not move. A wait for particular peers allows for their distance.
Load varies and needs a margin, but the way to a far site does not. So polls and reads count that way only once.

A large request waits in the link's *queue*, which datagrams pass. If it were sent again meanwhile, the queue would only
grow, until every such call failed. So the timeouts of those calls follow the last round trip of such a request.
The link is *backed up* while large payloads to most receivers are late, which one narrow receiver does not cause.

Poor links to half of the others raise the slack too. The rest may be a majority, so a read of the best does not pause
for longer than the quickest answers call for, unless this peer is crowded.

A peer is *crowded* while its core is full. It then takes no timeout for a fault of the network, and so begins none of
the work that would get round one. That goes by the mean lag, since on a full core many a single turn comes at once.
"""

import math

from evoring.peer.waiting import now

SAMPLED_PEERS = 16
SAMPLE_LASTS_S = 3.0
SLACK_PER_DELAY = 4
MAX_SLACK_S = 4.0
SLACK_PER_DISTANCE = 2
FAR_S = 0.02  # a peer that has never answered sooner is in a far site
MAX_DISTANCE_S = 0.5  # no route on Earth takes longer, so the rest is load
OVERLOAD_LAG_S = 0.05
CROWDED_LAG_S = 0.02
LAGS_KEPT = 8
LONGEST_LAG_S = 0.12  # that counts in their mean, so that one pause is no load
POOR_LINK_S = 0.25
MUTE_S = 6.0
BACKED_UP_S = 0.5  # beyond the shortest round trip
FULL_QUEUE_S = 3.0
MAX_QUEUE_S = 5.0
QUEUE_LASTS_S = 60.0  # a full link may bring no answer for half as long
DELAY_LASTS_S = 20.0
QUICKEST_LASTS_S = 5.0
LOSS_WEIGHT = 1 / 32
LOSS_LASTS_S = 3
TOLERATED_LOSS = 0.16  # of calls
MAX_TRIES_FACTOR = 4
TRY_S = 0.1
TIMEOUTS_COUNTED = 4  # in a row; a longer silence is an outage


class Health:
    def __init__(self) -> None:
        self._round_trips: dict[int, tuple[float, float]] = {}  # by peer, oldest first: when it answered, and how fast
        # Of each of the last two periods with an answer. After a poll, the table above has only the slowest.
        self._quickest_s, self._period_ends = (math.inf, math.inf), -math.inf
        self._lags_s = (0.0,) * LAGS_KEPT  # of the last heartbeats
        self._mean_lag_s = 0.0
        self._timeouts: dict[int, int] = {}  # by peer, since its last answer
        self._answered_at: dict[int, float] = {}
        self._last_two_s: dict[int, tuple[float, float]] = {}  # round trips, by peer
        self._datagrams_s: dict[int, tuple[float, ...]] = {}  # the last round trips of small calls, by peer
        self._least_s: dict[int, float] = {}  # the shortest round trip to each peer, which no load lengthens
        self._queued_s = 0.0  # the last round trip of a large request
        self._queued_at = -math.inf
        self.backed_up_at = -math.inf
        self._payloads: dict[int, tuple[float, float]] = {}  # by peer, oldest first: when one arrived, and how late
        # When a datagram last took long enough for the whole slack, and as long as a request does on a full link.
        self._delayed_at = self._long_delayed_at = -math.inf
        self._loss = 0.0
        self._earlier_losses = (0.0,) * LOSS_LASTS_S  # a second apart, since answers come long before timeouts
        self._loss_kept_at = -math.inf

    @property
    def slack_s(self) -> float:
        return min(SLACK_PER_DELAY * max(self.round_trips_s, self._lags_s[-1], 0.0), MAX_SLACK_S)

    @property
    def round_trips_s(self) -> float:
        """Their median over the peers that have just answered."""
        since = now() - SAMPLE_LASTS_S
        recent_s = sorted([took_s for when, took_s in self._round_trips.values() if when > since]) or [0.0]
        return recent_s[(len(recent_s) - 1) // 2]

    @property
    def lag_s(self) -> float:
        return max(self._lags_s[-2:])

    @property
    def load_slack_s(self) -> float:
        """The slack, less its margin for the way to a far site."""
        since, slack_s = now() - SAMPLE_LASTS_S, self.slack_s
        ways_s = sorted([self._way_s(peer) for peer, (when, _) in self._round_trips.items() if when > since])
        if self.is_crowded or not ways_s:
            return slack_s
        return slack_s - (SLACK_PER_DELAY - 1) * ways_s[(len(ways_s) - 1) // 2]

    @property
    def longest_way_s(self) -> float:
        """To a far site, among the peers that answered last."""
        return 0.0 if self.is_crowded else max(map(self._way_s, self._round_trips), default=0.0)

    def _way_s(self, peer: int) -> float:
        """The part of a round trip that is due to a far site."""
        return least_s if FAR_S < (least_s := self._least_s[peer]) < POOR_LINK_S else 0.0

    @property
    def prompt_s(self) -> float:
        """An answer that takes longer has come over a poor link."""
        return math.inf if self.is_crowded else POOR_LINK_S + SLACK_PER_DELAY * max(0.0, min(self._quickest_s))

    @property
    def readers_slack_s(self) -> float:
        return min(self.slack_s, self.prompt_s)

    @property
    def farthest_s(self) -> float:
        """The longest distance among the peers that answered last, leaving out poor links."""
        return max((each_s for each_s in map(self.distance_s, self._round_trips) if each_s < POOR_LINK_S), default=0.0)

    def distance_s(self, peer: int) -> float:
        """A peer that has not answered yet may be as far away as any."""
        last_two_s = self._last_two_s.get(peer)
        return max(0.0, min(*last_two_s, MAX_DISTANCE_S)) if last_two_s else self.farthest_s

    def least_s(self, peer: int) -> float:
        """The shortest round trip to it, up to that of a poor link. It is 0 until it has answered."""
        return self._least_s.get(peer, 0.0)

    def long_way_s(self, peer: int) -> float:
        """The round trip of even the smallest call just now, if that is a poor link's, and else 0."""
        way_s = min(self._datagrams_s.get(peer, [0.0]))
        return way_s if way_s > POOR_LINK_S else 0.0

    def slack_for(self, *peers: int) -> float:
        """The slack of a wait for answers from these peers."""
        return max(self.slack_s, SLACK_PER_DISTANCE * max(map(self.distance_s, peers), default=0.0))

    def load_slack_for(self, peer: int) -> float:
        """The slack, with the way to this peer counted only once. Load varies and needs a margin; the way does not."""
        slack_s = self.slack_s - (SLACK_PER_DELAY - 1) * self._least_s.get(peer, 0.0)
        return max(min(slack_s, self.load_slack_s), self.farthest_s)

    def readers_slack_for(self, *peers: int) -> float:
        """A client's read does not wait out a poor link."""
        return min(self.slack_for(*peers), self.prompt_s)

    def has_poor_link(self, peer: int) -> bool:
        return self.prompt_s < self.round_trip_s(peer) < math.inf

    @property
    def is_overloaded(self) -> bool:
        """The loop lags and goes on lagging, which one pause or one burst does not cause."""
        return min(self._lags_s[-2:]) > OVERLOAD_LAG_S

    @property
    def is_crowded(self) -> bool:
        return self._mean_lag_s > CROWDED_LAG_S or self.is_overloaded

    @property
    def is_swamped(self) -> bool:
        """Overloaded on the whole, for some seconds."""
        return self._mean_lag_s > OVERLOAD_LAG_S

    @property
    def queue_s(self) -> float:
        """It is 0 if datagrams are seconds late too, as the cause is then the network or the load."""
        queue_s = min(self._queued_s, MAX_QUEUE_S)
        if queue_s <= POOR_LINK_S or now() - self._queued_at > QUEUE_LASTS_S:
            return 0.0
        return queue_s if now() - self._long_delayed_at > DELAY_LASTS_S else 0.0

    @property
    def has_a_full_link(self) -> bool:
        """Large requests are answered, but seconds late. Over a link that is cut they would not be answered at all."""
        return self.queue_s > FULL_QUEUE_S

    @property
    def is_backed_up(self) -> bool:
        """On a full core everything is somewhat late."""
        since, limit_s = now() - SAMPLE_LASTS_S, FULL_QUEUE_S if self.is_crowded else BACKED_UP_S
        are_late = [late_s > limit_s for when, late_s in self._payloads.values() if when > since]
        return sum(are_late) > max(1, len(are_late) / 2)

    @property
    def has_a_bad_network(self) -> bool:
        """Packets are both lost and late. Timeouts alone do not show that, since a full link causes them too."""
        is_lossy = max(self._loss, *self._earlier_losses) > TOLERATED_LOSS
        return is_lossy and now() - self._delayed_at < DELAY_LASTS_S and not self.has_a_full_link

    def tries(self, usual: int) -> int:
        """As many as it takes for all to be lost as rarely as `usual` tries are on a fair network."""
        factor = math.log(TOLERATED_LOSS) / math.log(max(self._loss, *self._earlier_losses, TOLERATED_LOSS))
        return round(usual * min(factor, MAX_TRIES_FACTOR))

    @property
    def loss_s(self) -> float:
        """The time that lost packets add to a call which is retried. Shared rounds and hedges wait in proportion."""
        return TRY_S * (self.tries(1) - 1)

    @property
    def telling_timeouts(self) -> int:
        """So many in a row are not explained by the loss of packets."""
        return 3 * self.tries(1) - 2

    def round_trip_s(self, peer: int) -> float:
        """The latest. Infinite if none is known."""
        return self._round_trips.get(peer, (0.0, math.inf))[1]

    def recently_answered(self) -> list[int]:
        return list(self._round_trips)

    def has_answered(self, peer: int, since: float) -> bool:
        return self._answered_at.get(peer, -math.inf) > since

    def is_mute(self, peer: int) -> bool:
        """It has answered nothing for a while. After a bad network, calls take far longer than that to give up."""
        return not self.has_answered(peer, now() - MUTE_S)

    def note_lag(self, lag_s: float) -> None:
        self._lags_s = (*self._lags_s[1:], lag_s)
        self._mean_lag_s = sum(min(each_s, LONGEST_LAG_S) for each_s in self._lags_s) / LAGS_KEPT

    def forget(self, peer: int) -> None:
        """It is down or no member, so its timeouts were no losses."""
        self._forget_its_answers(peer)
        self._datagrams_s.pop(peer, None)
        self._payloads.pop(peer, None)

    def _forget_its_answers(self, peer: int) -> None:
        for table in (self._timeouts, self._answered_at, self._round_trips, self._last_two_s, self._least_s):
            table.pop(peer, None)

    def note_timeout(self, peer: int) -> bool:
        """Whether it gives reason to doubt that peer."""
        self._timeouts[peer] = self._timeouts.get(peer, 0) + 1
        return self._timeouts[peer] >= self.telling_timeouts

    def note_slow_answer(self, peer: int) -> None:
        """That of a peer which is known to be slow says nothing of the network or the load."""
        self._forget_its_answers(peer)
        self._answered_at[peer] = now()

    def note_datagram(self, peer: int, took_s: float) -> None:
        """The round trip of a small call, also to a slow peer."""
        self._datagrams_s[peer] = *self._datagrams_s.get(peer, ())[-2:], took_s

    def note_payload(self, peer: int, took_s: float) -> None:
        """A large one, from when it was sent until its receiver's word came back."""
        self._payloads.pop(peer, None)
        self._payloads[peer] = now(), took_s - self.least_s(peer)
        if len(self._payloads) > SAMPLED_PEERS:
            del self._payloads[next(iter(self._payloads))]
        if took_s > BACKED_UP_S and self.is_backed_up:
            self.backed_up_at = now()

    def note_answer(self, peer: int, took_s: float, is_large: bool = False) -> None:
        """Timeouts count as losses only now that the peer has shown itself to be alive."""
        time = now()
        self._round_trips.pop(peer, None)
        self._round_trips[peer], self._answered_at[peer] = (time, took_s), time
        self._last_two_s[peer] = self._last_two_s.get(peer, (took_s, took_s))[1], took_s
        self._least_s[peer] = min(self._least_s.get(peer, POOR_LINK_S), max(0.0, took_s))
        if is_large:
            self._queued_s, self._queued_at = took_s, time
            self.note_payload(peer, took_s)
        elif SLACK_PER_DELAY * took_s > MAX_SLACK_S:
            self._delayed_at = time
            self._long_delayed_at = time if took_s > FULL_QUEUE_S else self._long_delayed_at
        if time > self._period_ends:
            self._quickest_s, self._period_ends = (self._quickest_s[1], took_s), time + QUICKEST_LASTS_S
        self._quickest_s = self._quickest_s[0], min(self._quickest_s[1], took_s)
        if len(self._round_trips) > SAMPLED_PEERS:
            del self._round_trips[next(iter(self._round_trips))]
        lost = min(self._timeouts.pop(peer, 0), 0 if self.is_crowded else TIMEOUTS_COUNTED)
        self._loss = (1 - (1 - self._loss) * (1 - LOSS_WEIGHT) ** lost) * (1 - LOSS_WEIGHT)
        if time >= self._loss_kept_at + 1:
            self._earlier_losses, self._loss_kept_at = (*self._earlier_losses[1:], self._loss), time
