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
        expr: voltra_heard_peers == 0
        for: 1m
        labels: {severity: critical, fault: validator}
        annotations: {summary: "{{ $labels.instance }} hears no other validator. Check its UDP and TCP port and its genesis."}
      - alert: VoltraNotVoting
        expr: voltra_voting == 0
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
