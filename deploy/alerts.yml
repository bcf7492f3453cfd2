# Prometheus rules for ramvault. Scrape every host's metrics_address under the job name "ramvault".
# docs/operations.md has a runbook for each alert.
groups:
  - name: ramvault
    rules:
      # Each host reports what the members of its arrays see of each other.
      - record: ramvault:array_voters
        expr: max by (volume, array, role) (ramvault_array_voters) or sum by (volume, array, role) (ramvault_member_voter)
      - record: ramvault:array_healthy_members
        expr: max by (volume, array, role) (ramvault_array_healthy_members) or ramvault:array_voters
      - record: ramvault:array_loss_tolerance
        expr: ramvault:array_healthy_members - max by (volume, array, role) (ramvault_array_required_voters)

      - alert: RamvaultArrayLost
        expr: max by (volume, array, role) (ramvault_array_lost) == 1
        labels: {severity: critical}
        annotations:
          summary: "Array {{ $labels.array }} has too few members with shards, and can never serve again."
      - alert: RamvaultArrayRecoverable
        expr: max by (volume, array, role) (ramvault_array_recoverable) == 1
        labels: {severity: critical}
        annotations:
          summary: "Array {{ $labels.array }} has lost too many members for a refill. Keep the signer running, and run `ramvault recover`."
      - alert: RamvaultArrayUnavailable
        expr: ramvault:array_voters < max by (volume, array, role) (ramvault_array_required_voters)
        labels: {severity: critical}
        annotations:
          summary: "Array {{ $labels.array }} has too few voters and refuses all operations. Restart nothing."
      - alert: RamvaultNoRedundancy
        expr: ramvault:array_loss_tolerance <= 0 and ramvault:array_voters >= max by (volume, array, role) (ramvault_array_required_voters)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Array {{ $labels.array }} loses its data with one more failure."
      - alert: RamvaultArrayDegraded
        expr: ramvault:array_healthy_members < max by (volume, array, role) (ramvault_array_slots)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Array {{ $labels.array }} has had only {{ $value }} healthy members for 5 minutes."
      - alert: RamvaultHostDown
        expr: up{job="ramvault"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Host {{ $labels.instance }} does not answer."
      # Every other rule of a volume is silent without its series. After `down` of the last volume, this one ends
      # within an hour.
      - alert: RamvaultVolumeMissing
        expr: >-
          count by (volume) (last_over_time(ramvault_array_slots[1h]))
          unless count by (volume) (ramvault_array_slots)
          unless max by (volume) (max_over_time(ramvault_volume_erased[1h])) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No host reports volume {{ $labels.volume }}."
      - alert: RamvaultSignerDisconnected
        expr: >-
          max by (volume) (ramvault_member_signer_connected) == 0
          and max by (volume) (max_over_time(ramvault_member_signer_connected[1h])) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The signer of volume {{ $labels.volume }} has disconnected."
      - alert: RamvaultMembersIsolated
        expr: sum by (instance) (ramvault_member_isolated) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} members on {{ $labels.instance }} run, but their peers cannot reach them."
      - alert: RamvaultRefillStalled
        # A joiner waits for the repair budget while another one of its host advances.
        expr: (ramvault_member_up == 1 and ramvault_member_refill_ratio < 1 and max_over_time(ramvault_member_voter[4m]) == 0) unless on (instance) changes(ramvault_member_refill_ratio[4m]) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The refill of array {{ $labels.array }} slot {{ $labels.slot }} makes no progress."
      - alert: RamvaultCrashLoop
        expr: increase(ramvault_member_restarts_total[10m]) > 5
        labels: {severity: warning}
        annotations:
          summary: "Array {{ $labels.array }} slot {{ $labels.slot }} keeps restarting."
      - alert: RamvaultMembersSlow
        expr: sum by (volume, instance) (ramvault_member_slow) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} members on {{ $labels.instance }} answer their peers slowly."
      - alert: RamvaultSpareMemoryFull
        expr: max by (volume, array, role) (ramvault_member_spare_shards / (ramvault_member_spare_shards_limit > 0)) > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Array {{ $labels.array }} is near its spare limit, at which writes pause."
      - alert: RamvaultTamperDetected
        expr: sum by (instance, kind) (increase(ramvault_member_tamper_events_total[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Members on {{ $labels.instance }} detected tampering of kind {{ $labels.kind }}."
      - alert: RamvaultSectorsDamaged
        expr: sum by (volume, array, role) (ramvault_member_damaged_sectors) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Array {{ $labels.array }} has shards that repair cannot rebuild."
      - alert: RamvaultControlRefused
        expr: increase(ramvault_host_refused_connections_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Host {{ $labels.instance }} refused a control connection."
      # The signer exports this histogram (Volume::encode_metrics). Set the threshold for your network.
      - alert: RamvaultCommitLatencyHigh
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(ramvault_commit_latency_seconds_bucket[5m]))) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 commit latency of signer {{ $labels.instance }} is above 10 ms."
      # A signer with backups exports these (BackupLoop::encode_metrics). The thresholds suit the default intervals.
      - alert: RamvaultBackupStale
        expr: ramvault_backup_age_seconds > 60 or ramvault_backup_restorable == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Signer {{ $labels.instance }} has no recent backup, so a power cut would lose writes."
      # A signer without backups has none of these series. After turning backups off, silence this for a week.
      - alert: RamvaultBackupEnded
        expr: >-
          max by (volume) (last_over_time(ramvault_backup_enabled[7d]))
          and max by (volume) (ramvault_member_signer_connected) == 1
          unless max by (volume) (ramvault_backup_enabled)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Volume {{ $labels.volume }} had backups, and its signer now reports none."
      - alert: RamvaultBackupIncomplete
        expr: ramvault_backup_missing_sectors > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The backups of signer {{ $labels.instance }} lack {{ $value }} sectors, whose home array does not answer."
      - alert: RamvaultBackupFailing
        expr: increase(ramvault_backup_failures_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A backup of signer {{ $labels.instance }} has failed. Its log has the cause."
      - alert: RamvaultFullBackupStale
        expr: ramvault_backup_full_age_seconds > 3 * 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Signer {{ $labels.instance }} has written no full backup for 3 hours, so retention frees nothing."
