rule_files: [../../deploy/alerts.yml]
evaluation_interval: 1m
tests:
  - name: churn raises nothing
    interval: 1m
    input_series:
      - {series: 'evoring_ring_state{run="r",state="running"}', values: 1x40}
      - {series: 'evoring_ring_peers{run="r",state="all"}', values: 600x40}
      - {series: 'evoring_ring_peers{run="r",state="up"}', values: 301x40}
      - {series: 'evoring_ring_token_age_seconds{run="r",instance="a"}', values: 2x40}
      - {series: 'evoring_ring_token_age_seconds{run="r",instance="cut off"}', values: 0+60x40}
      - {series: 'evoring_peer_missing_copies{run="r"}', values: 9x2 0 9x2 0 9x2 0 0x28}
      - {series: 'evoring_ring_missing_copies{run="r"}', values: 9x20 0 9x18}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[40m])', eval_time: 40m, exp_samples: []}

  - name: each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'evoring_ring_state{run="r",state="running"}', values: 1x80}
      - {series: 'evoring_ring_peers{run="r",state="all"}', values: 600x80}
      - {series: 'evoring_ring_peers{run="r",state="up"}', values: 300x40 600x39}
      - {series: 'evoring_ring_token_age_seconds{run="r"}', values: 0+60x40 1x39}
      - {series: 'evoring_peer_missing_copies{run="r"}', values: 9x40 0x39}
      - {series: 'evoring_ring_missing_copies{run="r"}', values: 9x40 0x39}
      - {series: 'evoring_ring_lost_state_timestamp_seconds{run="r"}', values: _ _ 100 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="EvoringStateLost"}', value: 1}
          - {labels: '{alertname="EvoringCopiesMissing"}', value: 1}
          - {labels: '{alertname="EvoringRingCopiesMissing"}', value: 1}
          - {labels: '{alertname="EvoringTokenMissing"}', value: 1}
          - {labels: '{alertname="EvoringNoMajority"}', value: 1}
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
