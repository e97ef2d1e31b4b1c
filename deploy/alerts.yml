# Prometheus alert rules for evoring. Every peer reports the whole ring, so scraping a few is enough; docs/reference.md has
# a scrape configuration. Peers that crash and return are normal, and raise nothing by themselves.
groups:
  - name: evoring
    rules:
      - record: evoring:outsider
        # These peers know little of the ring, so their word that nothing is wrong does not count.
        expr: group by (job, instance, run) (evoring_peer_info{peer=""} or evoring_ring_epoch == 0)

      - record: evoring:outsider_or_cut_off
        expr: >
          evoring:outsider or group by (job, instance, run) (
            evoring_ring_margin < 0 and on (run) (evoring_ring_margin >= 0 unless on (job, instance) evoring:outsider)
          )

      - record: evoring:finished_epoch
        expr: max by (run) (evoring_ring_epoch and ignoring (state) evoring_ring_state{state="finished"} == 1)

      - alert: EvoringRingDown
        # The other alerts need a peer that answers. `up` takes its run from what that target last reported, or else
        # from the launcher's target file. The wait outlasts Slurm's delay before it starts a requeued task.
        # A run whose targets have all been dropped by discovery has no `up`, and counts as down.
        # A finish counts until some peer reports a later epoch, as it does once the run is continued.
        expr: >
          max by (run) (
            up * on (job, instance) group_right () group by (job, instance, run) (last_over_time(evoring_ring_state[7d]))
            or (up{job="evoring"} unless on (job, instance) last_over_time(evoring_ring_state[7d]))
            or (0 * group by (run) (last_over_time(evoring_ring_state[7d])) unless on (run) evoring_ring_state)
          ) == 0
          unless (
            max by (run) (last_over_time(evoring_ring_state{state="finished"}[7d])) == 1
            unless max by (run) (last_over_time(evoring_ring_epoch[7d])) > max by (run) (
              last_over_time(evoring_ring_epoch[7d])
              and ignoring (state) last_over_time(evoring_ring_state{state="finished"}[7d]) == 1
            )
          )
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: No peer of run {{ $labels.run }} answers, and the run has not finished.

      - alert: EvoringRingGone
        # Machines that have replaced all the members answer, but know of no ring.
        expr: >
          max by (run) (evoring_ring_epoch) == 0 and max by (run) (max_over_time(evoring_ring_epoch[7d])) > 0
          unless max by (run) (max_over_time(evoring_ring_epoch[7d]))
            == max by (run) (max_over_time(evoring:finished_epoch[7d]))
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: The peers of run {{ $labels.run }} that answer are all empty; bring its disks back, or restore a backup.

      - alert: EvoringStateLost
        # Looks back, because the peer's next restart replaces the outcome that the ring remembers.
        expr: time() - max by (run) (max_over_time(evoring_ring_lost_state_timestamp_seconds[1h])) < 3600
        labels:
          severity: warning
        annotations:
          summary: A peer of run {{ $labels.run }} lost its islands in the last hour; `evoring status` names it.

      - alert: EvoringCopiesMissing
        # Under churn some copy is always being repaired. A peer that never reaches zero is not being repaired.
        expr: max by (run) (min_over_time(evoring_peer_missing_copies[5m])) > 0
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: Archive entries of run {{ $labels.run }} have lacked a copy for 5 minutes; see `evoring status`.

      - alert: EvoringRingCopiesMissing
        # Covers the peers that are not scraped. Under churn some peer often lacks copies, hence the longer wait.
        expr: min by (run) (evoring_ring_missing_copies unless on (job, instance) evoring:outsider_or_cut_off) > 0
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: Run {{ $labels.run }} has not had all its copies for 30 minutes; see `evoring status`.

      - alert: EvoringCopiesLate
        # The guarantees count on 30 s at most. Links that have slowed since they were measured show here first.
        expr: min by (run) (evoring_ring_under_replicated_seconds unless on (job, instance) evoring:outsider_or_cut_off) > 30
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: Work of run {{ $labels.run }} has lacked copies for {{ $value | humanizeDuration }}; check the links and disks.

      - alert: EvoringTokenMissing
        # A lost token is replaced within 20 s. It is missing if no scraped peer has heard of it since.
        expr: >
          max by (run) (evoring_ring_state{state="running"}) == 1
          unless min by (run) (evoring_ring_token_age_seconds) <= 20
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: Run {{ $labels.run }} has no token, and cannot finish without one.

      - alert: EvoringNoMajority
        expr: >
          max by (run) (evoring_ring_margin unless on (job, instance) evoring:outsider) < 0
          and max by (run) (evoring_ring_state{state="running"}) == 1
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: No scraped peer of run {{ $labels.run }} reaches a majority, so the best cannot be read.

      - alert: EvoringThinMargin
        # Peers that are gone can be retired only while a majority is left.
        expr: min by (run) (evoring_ring_obstacles{kind="thin_margin"} unless on (job, instance) evoring:outsider_or_cut_off) > 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: Run {{ $labels.run }} is close to losing its majority; bring peers back, retire them or add some.

      - alert: EvoringDisksLost
        expr: max by (run) (evoring_ring_obstacles{kind="lost_disks"}) > 0
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: Most disks of run {{ $labels.run }} are empty, damaged or copies, so it names no best; see `evoring status`.

      - alert: EvoringPeersUnheard
        # After most peers have restarted at once, the rest are needed however few they are.
        expr: min by (run) (evoring_ring_obstacles{kind="unheard"} unless on (job, instance) evoring:outsider_or_cut_off) > 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: The best of run {{ $labels.run }} cannot be read until absent peers return; `evoring status` names them.

      - alert: EvoringEntriesLost
        expr: max by (run) (evoring_ring_lost_entries) > 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: Acknowledged entries of run {{ $labels.run }} have lost every copy; see `evoring status`.

      - alert: EvoringEntriesUnfound
        expr: min by (run) (evoring_ring_unfound_entries unless on (job, instance) evoring:outsider_or_cut_off) > 0
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: No peer in reach has some acknowledged entries of run {{ $labels.run }}; start or retire the peers that are down.

      - alert: EvoringZoneLost
        expr: max by (run) (evoring_ring_obstacles{kind=~"lost_zone|second_zone"}) > 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: Run {{ $labels.run }} has retired a zone that is neither back nor replaced; see `evoring status`.

      - alert: EvoringEntriesInOneZone
        # After a zone is lost or comes back, copies take a while to move.
        expr: min by (run) (evoring_ring_entries_at_risk unless on (job, instance) evoring:outsider_or_cut_off) > 0
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: Entries of run {{ $labels.run }} have been in one zone only for 30 minutes; see `evoring status`.
