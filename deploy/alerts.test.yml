# Run with `promtool test rules alerts.test.yml`. Each case lists all alerts that fire.
rule_files: [alerts.yml]
tests:
  - name: hosts with 3 and 1 of the voters fail in turn
    interval: 1m
    input_series:
      - {series: 'ramvault_array_slots{volume="v", array="0", role="home"}', values: '13x20'}
      - {series: 'ramvault_array_required_voters{volume="v", array="0", role="home"}', values: '10x20'}
      - {series: 'ramvault_member_voter{volume="v", array="0", role="home", instance="a"}', values: '9x20'}
      - {series: 'ramvault_member_voter{volume="v", array="0", role="home", instance="b"}', values: '3 3 stale'}
      - {series: 'ramvault_member_voter{volume="v", array="0", role="home", instance="c"}', values: '1x9 0x10'}
      - {series: 'up{job="ramvault", instance="b"}', values: '1 1 0x18'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="RamvaultNoRedundancy"}', value: 1}
          - {labels: '{alertname="RamvaultHostDown"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="RamvaultArrayUnavailable"}', value: 1}
          - {labels: '{alertname="RamvaultArrayDegraded"}', value: 1}
          - {labels: '{alertname="RamvaultHostDown"}', value: 1}
  - name: a host daemon stops, members are cut off, others are damaged, and the array is lost
    interval: 1m
    input_series:
      - {series: 'ramvault_array_slots{volume="v", array="0", role="home"}', values: '13x20'}
      - {series: 'ramvault_array_required_voters{volume="v", array="0", role="home"}', values: '10x20'}
      - {series: 'ramvault_member_voter{volume="v", array="0", role="home"}', values: '3x20'}
      - {series: 'ramvault_array_voters{volume="v", array="0", role="home"}', values: '13x2 11x2 13x2 9x2'}
      - {series: 'ramvault_array_healthy_members{volume="v", array="0", role="home"}', values: '13x2 11x2 9x2 9x2'}
      - {series: 'ramvault_array_recoverable{volume="v", array="1", role="home"}', values: '0x8 1x2'}
      - {series: 'ramvault_array_lost{volume="v", array="0", role="home"}', values: '0x8 1x2'}
      - {series: 'ramvault_member_isolated{instance="a"}', values: '0x2 1x2 0x5'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="RamvaultMembersIsolated"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="RamvaultNoRedundancy"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="RamvaultArrayLost"}', value: 1}
          - {labels: '{alertname="RamvaultArrayRecoverable"}', value: 1}
          - {labels: '{alertname="RamvaultArrayUnavailable"}', value: 1}
          - {labels: '{alertname="RamvaultArrayDegraded"}', value: 1}
  - name: a refill advances and then stalls
    interval: 1m
    input_series:
      - {series: 'ramvault_member_up{slot="1"}', values: '1x20'}
      - {series: 'ramvault_member_voter{slot="1"}', values: '0x20'}
      - {series: 'ramvault_member_refill_ratio{slot="1"}', values: '0+0.05x10 0.5x10'}
      - {series: 'ramvault_member_up{slot="2"}', values: '1x20'}
      - {series: 'ramvault_member_voter{slot="2"}', values: '0x20'}
      - {series: 'ramvault_member_refill_ratio{slot="2"}', values: '0x20'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: []
      # The sum of ten steps is just below 0.5, so the ratio last changes at 11m.
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="RamvaultRefillStalled"}', value: 2}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples:
          - {labels: '{alertname="RamvaultRefillStalled"}', value: 2}
  - name: counters start to grow
    interval: 1m
    input_series:
      - {series: 'ramvault_member_tamper_events_total{kind="shard"}', values: '0x4 1x5'}
      - {series: 'ramvault_host_refused_connections_total', values: '0x4 1x5'}
      - {series: 'ramvault_member_restarts_total', values: '0 0 1 1 1 1+4x5'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="RamvaultTamperDetected"}', value: 1}
          - {labels: '{alertname="RamvaultControlRefused"}', value: 1}
          - {labels: '{alertname="RamvaultCrashLoop"}', value: 1}
  - name: gauges and latency stay high
    interval: 1m
    input_series:
      - {series: 'ramvault_member_spare_shards', values: '10x4 90x15'}
      - {series: 'ramvault_member_spare_shards_limit', values: '100x20'}
      - {series: 'ramvault_member_damaged_sectors', values: '0x4 2x15'}
      - {series: 'ramvault_member_slow', values: '0x4 1x15'}
      - {series: 'ramvault_commit_latency_seconds_bucket{le="0.001"}', values: '0+100x4 400x15'}
      - {series: 'ramvault_commit_latency_seconds_bucket{le="0.1"}', values: '0+100x20'}
      - {series: 'ramvault_commit_latency_seconds_bucket{le="+Inf"}', values: '0+100x20'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="RamvaultSpareMemoryFull"}', value: 1}
          - {labels: '{alertname="RamvaultMembersSlow"}', value: 1}
          - {labels: '{alertname="RamvaultSectorsDamaged"}', value: 1}
          - {labels: '{alertname="RamvaultCommitLatencyHigh"}', value: 1}
  - name: one volume loses its signer, another disappears, and a third has never had a signer
    interval: 1m
    input_series:
      - {series: 'ramvault_member_signer_connected{volume="v", slot="0"}', values: '1 1 0x10'}
      - {series: 'ramvault_member_signer_connected{volume="v", slot="1"}', values: '1x4 0x7'}
      - {series: 'ramvault_member_signer_connected{volume="x", slot="0"}', values: '0x12'}
      - {series: 'ramvault_array_slots{volume="w", array="0", role="home"}', values: '13x4 stale'}
      - {series: 'ramvault_member_voter{volume="w", array="0", role="home"}', values: '13x4 stale'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: []
      - expr: count by (alertname, volume) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="RamvaultSignerDisconnected", volume="v"}', value: 1}
          - {labels: '{alertname="RamvaultVolumeMissing", volume="w"}', value: 1}
  - name: of four signers, one has a slow backup disk, one a full one, and one has lost its chain
    interval: 1m
    input_series:
      - {series: 'ramvault_backup_age_seconds{instance="healthy"}', values: '6 90 6x18'}
      - {series: 'ramvault_backup_restorable{instance="healthy"}', values: '0 1x19'}
      - {series: 'ramvault_backup_failures_total{instance="healthy"}', values: '0x20'}
      - {series: 'ramvault_backup_full_age_seconds{instance="healthy"}', values: '2400+60x20'}
      - {series: 'ramvault_backup_age_seconds{instance="slow"}', values: '5x4 65+60x15'}
      - {series: 'ramvault_backup_failures_total{instance="full"}', values: '0x4 1+1x15'}
      - {series: 'ramvault_backup_full_age_seconds{instance="full"}', values: '10700+60x20'}
      - {series: 'ramvault_backup_restorable{instance="lost"}', values: '1x4 0x15'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="RamvaultBackupStale", instance="slow"}', value: 1}
          - {labels: '{alertname="RamvaultBackupStale", instance="lost"}', value: 1}
          - {labels: '{alertname="RamvaultBackupFailing", instance="full"}', value: 1}
          - {labels: '{alertname="RamvaultFullBackupStale", instance="full"}', value: 1}
  - name: of three volumes with backups, one fails over with them, one without them, and one has a silent home
    interval: 1m
    input_series:
      - {series: 'ramvault_member_signer_connected{volume="u"}', values: '1x300'}
      - {series: 'ramvault_backup_enabled{volume="u", instance="first"}', values: '1x4 stale'}
      - {series: 'ramvault_backup_enabled{volume="u", instance="second"}', values: '_x6 1x294'}
      - {series: 'ramvault_member_signer_connected{volume="v"}', values: '1x300'}
      - {series: 'ramvault_backup_enabled{volume="v", instance="first"}', values: '1x4 stale'}
      - {series: 'ramvault_backup_missing_sectors{volume="w"}', values: '0 9 0x4 9x294'}
      - {series: 'ramvault_member_signer_connected{volume="without backups"}', values: '1x300'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: []
      - expr: count by (alertname, volume) (ALERTS{alertstate="firing"})
        eval_time: 4h
        exp_samples:
          - {labels: '{alertname="RamvaultBackupEnded", volume="v"}', value: 1}
          - {labels: '{alertname="RamvaultBackupIncomplete", volume="w"}', value: 1}
