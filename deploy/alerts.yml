# Example Prometheus alert rules for validators that are scraped as job "voltra".
# The fault label says where to look first. "voltra node status" gives a finer diagnosis.
groups:
  - name: voltra-validator
    rules:
      - alert: VoltraDown
        expr: up{job="voltra"} == 0
        for: 1m
        labels: {severity: critical, fault: validator}
        annotations: {summary: "{{ $labels.instance }} does not answer scrapes."}
      - alert: VoltraIsolated
        expr: voltra_heard_peers == 0 unless ignoring (code, fault) voltra_diagnosis{code="observing"}
        for: 1m
        labels: {severity: critical, fault: validator}
        annotations: {summary: "{{ $labels.instance }} hears no other validator. Check its UDP and TCP port and its genesis."}
      - alert: VoltraNotVoting
        expr: voltra_voting == 0 unless ignoring (code, fault) voltra_diagnosis{code="observing"}
        for: 5m
        labels: {severity: critical, fault: validator}
        annotations: {summary: "{{ $labels.instance }} has not voted for 5 minutes."}
      - alert: VoltraCheckpointLag
        expr: voltra_checkpoint_lag > 2
        for: 2m
        labels: {severity: warning, fault: validator}
        annotations: {summary: "{{ $labels.instance }} is {{ $value }} checkpoints behind and answers terminals with 503."}
      - alert: VoltraSlowFsync
        expr: histogram_quantile(0.99, rate(voltra_fsync_seconds_bucket[5m])) > 0.05
        for: 5m
        labels: {severity: warning, fault: validator}
        annotations: {summary: "The p99 fsync of {{ $labels.instance }} is {{ $value | humanizeDuration }}. Every round waits for one."}
      - alert: VoltraDiskOverCap
        expr: voltra_disk_usage_bytes > voltra_disk_cap_bytes
        for: 15m
        labels: {severity: warning, fault: validator}
        annotations: {summary: "{{ $labels.instance }} needs more than storage.disk_cap_mib for recovery."}
      - alert: VoltraClockSkew
        expr: abs(voltra_clock_offset_seconds) > 15 and voltra_ready == 1
        for: 5m
        labels: {severity: warning, fault: validator}
        annotations: {summary: "The clock of {{ $labels.instance }} differs from the network's by {{ $value }} s."}
      - alert: VoltraRejectingRequests
        expr: sum without (code) (rate(voltra_api_problems_total{code=~"rate_limited|too_many_waiting|overloaded"}[5m])) > 1
        for: 10m
        labels: {severity: warning, fault: validator}
        annotations: {summary: "{{ $labels.instance }} answers {{ $value | humanize }} requests per second with 429."}
      - alert: VoltraRegisterBlocksVotes
        expr: voltra_register_unreachable == 1 or voltra_fenced == 1
        for: 1m
        labels: {severity: critical, fault: validator}
        annotations: {summary: "{{ $labels.instance }} is fenced, or cannot reach its fencing register."}
      - alert: VoltraArchiveIncomplete
        expr: voltra_archive_missing_checkpoints > 0 or voltra_archive_lag > 30 or voltra_archive_stopped == 1
        for: 5m
        labels: {severity: warning, fault: validator}
        annotations: {summary: "The archive of {{ $labels.instance }} lacks checkpoints or has stopped."}
      # The code is left out, so that a change of the code does not restart the timer. One client can cause request_limit.
      - alert: VoltraValidatorUnhealthy
        expr: max without (code) (voltra_diagnosis{fault="validator", code!="request_limit"}) == 1
        for: 5m
        labels: {severity: warning, fault: validator}
        annotations: {summary: "{{ $labels.instance }} diagnoses a fault of its own. Run 'voltra node status'."}
      - alert: VoltraCertificateExpiresSoon
        expr: voltra_tls_certificate_expiry_timestamp_seconds - time() < 14 * 86400 > 0
        for: 5m
        labels: {severity: warning, fault: validator}
        annotations: {summary: "The TLS certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}. Renew it, and send SIGHUP."}
      - alert: VoltraCertificateExpired
        expr: voltra_tls_certificate_expiry_timestamp_seconds <= time()
        for: 1m
        labels: {severity: critical, fault: validator}
        annotations: {summary: "The TLS certificate of {{ $labels.instance }} has expired. Renew it, and send SIGHUP."}

  - name: voltra-network
    rules:
      - alert: VoltraCheckpointsStalled
        expr: voltra_checkpoint_age_seconds > 30 and voltra_heard_peers > 0 and voltra_checkpoint_lag <= 2
        for: 1m
        labels: {severity: critical, fault: network}
        annotations: {summary: "{{ $labels.instance }} has seen no checkpoint for {{ $value | humanizeDuration }}."}
      - alert: VoltraLowSampleResponse
        expr: voltra_sample_response_ratio < 0.75 and voltra_voting == 1 and voltra_heard_peers > 0
        for: 5m
        labels: {severity: warning, fault: network}
        annotations: {summary: "Only {{ $value | humanizePercentage }} of the sample answers {{ $labels.instance }}."}
      - alert: VoltraSlowFinality
        expr: histogram_quantile(0.99, rate(voltra_finality_seconds_bucket[5m])) > 2
        for: 5m
        labels: {severity: warning, fault: network}
        annotations: {summary: "The p99 finality time at {{ $labels.instance }} is {{ $value | humanizeDuration }}."}
      - alert: VoltraPendingTooLong
        expr: voltra_oldest_pending_age_seconds > 10
        for: 2m
        labels: {severity: warning, fault: network}
        annotations: {summary: "An entry has been pending at {{ $labels.instance }} for {{ $value | humanizeDuration }}."}
      - alert: VoltraConflictBacklog
        expr: voltra_open_conflicts > 1000
        for: 5m
        labels: {severity: warning, fault: network}
        annotations: {summary: "{{ $labels.instance }} has {{ $value }} open conflicts."}
      - alert: VoltraNetworkUnhealthy
        expr: max without (code) (voltra_diagnosis{fault="network"}) == 1
        for: 5m
        labels: {severity: warning, fault: network}
        annotations: {summary: "{{ $labels.instance }} diagnoses a fault of the network. Run 'voltra node status'."}
      - alert: VoltraNoFaultMargin
        expr: voltra_fault_margin == 0 and voltra_voting == 1
        for: 5m
        labels: {severity: warning, fault: network}
        annotations: {summary: "{{ $labels.instance }} reports that one more failure stops the checkpoints. Stop no validator."}
      - alert: VoltraNoQuorum
        expr: voltra_fault_margin < 0 and voltra_voting == 1 and voltra_heard_peers > 0
        for: 1m
        labels: {severity: critical, fault: network}
        annotations: {summary: "The fault margin at {{ $labels.instance }} is {{ $value }}. Start the absent validators, or repair their links."}
      - alert: VoltraUpgradeDue
        expr: voltra_upgrade_due == 1
        for: 1m
        labels: {severity: critical, fault: validator}
        annotations: {summary: "The network will activate a wire version that {{ $labels.instance }} lacks, and that validator then stops. Upgrade it."}
      - alert: VoltraVersionMismatch
        expr: count by (job) (count by (job, version) (voltra_build_info)) > 1
        for: 1d
        labels: {severity: warning, fault: network}
        annotations: {summary: "The validators have run {{ $value }} versions for a day. Finish the upgrade."}
