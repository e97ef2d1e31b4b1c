rule_files: [../../deploy/alerts.yml]
evaluation_interval: 1m
tests:
  - name: churn raises nothing
    interval: 1m
    input_series:
      - {series: 'evoring_ring_state{run="r",state="running"}', values: 1x40}
      - {series: 'evoring_ring_margin{run="r"}', values: 0x40}
      - {series: 'evoring_ring_obstacles{run="r",kind="thin_margin"}', values: 1x5 0 1x5 0x28}
      - {series: 'evoring_ring_token_age_seconds{run="r",instance="a"}', values: 2x40}
      - {series: 'evoring_ring_token_age_seconds{run="r",instance="cut off"}', values: 0+60x40}
      - {series: 'evoring_peer_missing_copies{run="r"}', values: 9x2 0 9x2 0 9x2 0 0x28}
      - {series: 'evoring_ring_missing_copies{run="r"}', values: 9x20 0 9x18}
      - {series: 'evoring_ring_under_replicated_seconds{run="r"}', values: 2x5 35 2x5 12x28}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[40m])', eval_time: 40m, exp_samples: []}

  - name: each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'evoring_ring_state{run="r",state="running"}', values: 1x80}
      - {series: 'evoring_ring_margin{run="r"}', values: -1x40 299x39}
      - {series: 'evoring_ring_obstacles{run="r",kind="thin_margin"}', values: 1x40 0x39}
      - {series: 'evoring_ring_token_age_seconds{run="r"}', values: 0+60x40 1x39}
      - {series: 'evoring_peer_missing_copies{run="r"}', values: 9x40 0x39}
      - {series: 'evoring_ring_missing_copies{run="r"}', values: 9x40 0x39}
      - {series: 'evoring_ring_under_replicated_seconds{run="r"}', values: 0+60x40 2x39}
      - {series: 'evoring_ring_lost_state_timestamp_seconds{run="r"}', values: _ _ 100 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="EvoringStateLost"}', value: 1}
          - {labels: '{alertname="EvoringCopiesMissing"}', value: 1}
          - {labels: '{alertname="EvoringRingCopiesMissing"}', value: 1}
          - {labels: '{alertname="EvoringCopiesLate"}', value: 1}
          - {labels: '{alertname="EvoringTokenMissing"}', value: 1}
          - {labels: '{alertname="EvoringNoMajority"}', value: 1}
          - {labels: '{alertname="EvoringThinMargin"}', value: 1}
      - {expr: ALERTS, eval_time: 70m, exp_samples: []}

  - name: a token never seen is missing only while the run is running
    interval: 1m
    input_series:
      - {series: 'evoring_ring_state{run="running",state="running"}', values: 1x5}
      - {series: 'evoring_ring_state{run="finished",state="running"}', values: 0x5}
    promql_expr_test:
      - expr: count by (run) (ALERTS{alertstate="firing",alertname="EvoringTokenMissing"})
        eval_time: 5m
        exp_samples: [{labels: '{run="running"}', value: 1}]

  - name: a ring is down when no peer answers, unless it has finished
    interval: 1m
    input_series:
      - {series: 'up{job="lab",instance="a"}', values: 1x4 0x90}
      - {series: 'evoring_ring_state{job="lab",instance="a",run="dead",state="running"}', values: 1x4 stale}
      - {series: 'up{job="evoring",instance="b",run="never up"}', values: 0x95}
      - {series: 'up{job="evoring",instance="c"}', values: 1x4 0x90}
      - {series: 'evoring_ring_state{job="evoring",instance="c",run="finished",state="running"}', values: 1x3 0 stale}
      - {series: 'evoring_ring_state{job="evoring",instance="c",run="finished",state="finished"}', values: 0x3 1 stale}
      - {series: 'up{job="evoring",instance="d",run="one left"}', values: 0x95}
      - {series: 'up{job="evoring",instance="e",run="one left"}', values: 1x95}
      - {series: 'evoring_ring_state{job="evoring",instance="e",run="one left",state="running"}', values: 0x95}
      - {series: 'up{job="evoring",instance="f",run="requeued"}', values: 1x84 0x3 1x6}
      - {series: 'up{job="printers",instance="g"}', values: 0x95}
    promql_expr_test:
      - expr: count by (run) (ALERTS{alertstate="firing",alertname="EvoringRingDown"})
        eval_time: 88m
        exp_samples: [{labels: '{run="dead"}', value: 1}, {labels: '{run="never up"}', value: 1}]

  - name: a continued run is down though a peer that was last seen at the finish has stayed away
    interval: 1m
    input_series:
      - {series: 'up{job="evoring",instance="a"}', values: 1x4 0x30}
      - {series: 'evoring_ring_state{job="evoring",instance="a",run="continued",state="finished"}', values: 0x3 1 stale}
      - {series: 'evoring_ring_epoch{job="evoring",instance="a",run="continued"}', values: 1x3 2 stale}
      - {series: 'up{job="evoring",instance="b"}', values: 1x14 0x20}
      - {series: 'evoring_ring_state{job="evoring",instance="b",run="continued",state="finished"}', values: 0x3 1 0x9 stale}
      - {series: 'evoring_ring_epoch{job="evoring",instance="b",run="continued"}', values: 1x3 2 3x9 stale}
      - {series: 'up{job="evoring",instance="c"}', values: 1x4 0x30}
      - {series: 'evoring_ring_state{job="evoring",instance="c",run="over",state="finished"}', values: 0x3 1 stale}
      - {series: 'evoring_ring_epoch{job="evoring",instance="c",run="over"}', values: 1x3 2 stale}
      - {series: 'up{job="evoring",instance="d"}', values: 1x3 0x31}
      - {series: 'evoring_ring_state{job="evoring",instance="d",run="over",state="finished"}', values: 0x3 stale}
      - {series: 'evoring_ring_epoch{job="evoring",instance="d",run="over"}', values: 1x3 stale}
    promql_expr_test:
      - expr: count by (run) (ALERTS{alertstate="firing",alertname="EvoringRingDown"})
        eval_time: 30m
        exp_samples: [{labels: '{run="continued"}', value: 1}]

  - name: a newcomer that waits, or a member that is cut off, silences nothing
    interval: 1m
    input_series:
      - {series: 'evoring_ring_obstacles{run="r",instance="member",kind="unheard"}', values: 1x40}
      - {series: 'evoring_ring_obstacles{run="r",instance="member",kind="thin_margin"}', values: 1x40}
      - {series: 'evoring_ring_missing_copies{run="r",instance="member"}', values: 1x40}
      - {series: 'evoring_ring_entries_at_risk{run="r",instance="member"}', values: 1x40}
      - {series: 'evoring_ring_margin{run="r",instance="member"}', values: 0x40}
      - {series: 'evoring_peer_info{run="r",instance="new"}', values: 1x40}
      - {series: 'evoring_ring_obstacles{run="r",instance="new",kind="unheard"}', values: 0x40}
      - {series: 'evoring_ring_missing_copies{run="r",instance="new"}', values: 0x40}
      - {series: 'evoring_ring_epoch{run="r",instance="wiped"}', values: 0x40}
      - {series: 'evoring_ring_entries_at_risk{run="r",instance="wiped"}', values: 0x40}
      - {series: 'evoring_ring_margin{run="r",instance="cut off"}', values: -1x40}
      - {series: 'evoring_ring_obstacles{run="r",instance="cut off",kind="thin_margin"}', values: 0x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="EvoringPeersUnheard"}', value: 1}
          - {labels: '{alertname="EvoringThinMargin"}', value: 1}
          - {labels: '{alertname="EvoringRingCopiesMissing"}', value: 1}
          - {labels: '{alertname="EvoringEntriesInOneZone"}', value: 1}

  - name: a run is gone if only empty machines are left
    interval: 1m
    input_series:
      - {series: 'evoring_ring_epoch{run="gone",instance="a"}', values: 3x4 stale}
      - {series: 'evoring_ring_epoch{run="gone",instance="b"}', values: _x5 0x30}
      - {series: 'evoring_ring_epoch{run="not begun",instance="c"}', values: 0x35}
      - {series: 'evoring_ring_epoch{run="over",instance="d"}', values: 3x4 0x30}
      - {series: 'evoring_ring_state{run="over",instance="d",state="finished"}', values: 0x3 1 0x30}
    promql_expr_test:
      - expr: count by (run) (ALERTS{alertstate="firing",alertname="EvoringRingGone"})
        eval_time: 30m
        exp_samples: [{labels: '{run="gone"}', value: 1}]

  - name: a ring is down when discovery has dropped all its targets, unless it has finished
    interval: 1m
    input_series:
      - {series: 'up{job="pods",instance="a"}', values: 1x4 stale}
      - {series: 'evoring_ring_state{job="pods",instance="a",run="dropped",state="running"}', values: 1x4 stale}
      - {series: 'up{job="pods",instance="b"}', values: 1x4 stale}
      - {series: 'evoring_ring_state{job="pods",instance="b",run="over",state="finished"}', values: 0x3 1 stale}
      - {series: 'up{job="pods",instance="c"}', values: 1x4 stale}
      - {series: 'evoring_ring_state{job="pods",instance="c",run="moved",state="running"}', values: 1x4 stale}
      - {series: 'up{job="pods",instance="d"}', values: _x6 1x30}
      - {series: 'evoring_ring_state{job="pods",instance="d",run="moved",state="running"}', values: _x6 1x30}
    promql_expr_test:
      - expr: count by (run) (ALERTS{alertstate="firing",alertname="EvoringRingDown"})
        eval_time: 30m
        exp_samples: [{labels: '{run="dropped"}', value: 1}]

  - name: entries that are out of the majority's reach raise an alert, though a peer that is cut off counts none
    interval: 1m
    input_series:
      - {series: 'evoring_ring_unfound_entries{run="r",instance="member"}', values: 3x10}
      - {series: 'evoring_ring_unfound_entries{run="r",instance="cut off"}', values: 0x10}
      - {series: 'evoring_ring_margin{run="r",instance="cut off"}', values: -1x10}
      - {series: 'evoring_ring_margin{run="r",instance="member"}', values: 0x10}
      - {series: 'evoring_ring_unfound_entries{run="whole",instance="other"}', values: 0x10}
    promql_expr_test:
      - expr: count by (run) (ALERTS{alertstate="firing",alertname="EvoringEntriesUnfound"})
        eval_time: 8m
        exp_samples: [{labels: '{run="r"}', value: 1}]
