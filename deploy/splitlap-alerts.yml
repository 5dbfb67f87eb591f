# Prometheus rules for `splitlap status --serve`, scraped as job_name: splitlap. See docs/monitoring.md.
groups:
  - name: splitlap
    rules:
      - alert: SplitlapStatusDown
        expr: up{job="splitlap"} == 0 or absent(up{job="splitlap"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "`splitlap status --serve` does not answer, so no other alert can fire."
      - alert: SplitlapNoLeader
        expr: splitlap_up == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: No server reports the job. The servers or the registry are down.
      - alert: SplitlapJobFailed
        expr: splitlap_state{state=~"failed|diverged|incomplete"}
        labels: {severity: critical}
        annotations:
          summary: "The job has ended as {{ $labels.state }}. `splitlap status` says why."
      # A job that waits only for offices that sleep, or prepare their text, has not stalled.
      - alert: SplitlapJobStalled
        expr: >
          changes(splitlap_version[10m]) == 0
          and on(instance) splitlap_state{state="running"}
          unless on(instance) (
            splitlap_office_state{state=~"sleeping|preparing"}
            unless on(instance) splitlap_office_state{state="training"}
            unless on(instance) max_over_time(splitlap_office_state{state="standby"}[2m])
          )
        for: 20m
        labels: {severity: critical}
        annotations:
          summary: The job has learnt nothing for half an hour.
      - alert: SplitlapSaveLate
        expr: >
          changes(splitlap_checkpoint[10m]) == 0
          and changes(splitlap_version[10m]) > 0
        for: 20m
        labels: {severity: critical}
        annotations:
          summary: The job trains, but has saved nothing for half an hour.
      - alert: SplitlapServerDead
        expr: splitlap_server_state{state="dead"}
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} is dead."
      # A paused office keeps trying, and counts as training for a moment each time.
      - alert: SplitlapOfficePaused
        expr: max_over_time(splitlap_office_state{state="paused"}[2m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.office }} is paused as faulty."
      - alert: SplitlapOfficeRefused
        expr: splitlap_office_state{state="refused"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.office }} was refused. `splitlap status` says why."
      - alert: SplitlapOfficeFailed
        expr: splitlap_office_state{state="failed"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.office }} has stopped on an error. `splitlap status` says what kind."
      - alert: SplitlapCredentialExpiring
        expr: >
          splitlap_office_expiry_timestamp_seconds - time() < 14 * 86400
          unless on(instance, office) splitlap_office_state{state=~"revoked|left"}
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.office }} must connect before its invite or certificate ends, or be invited again."
