# Example Prometheus rules for one cluster. docs/operating/monitoring.md explains the metrics.
groups:
  - name: hopmail
    rules:
      - alert: HopmailServerDown
        expr: up{job="hopmail"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Bring it back before restarting any other server."

      - alert: HopmailGroupStalled
        expr: max by (kind, group) (hopmail_group_served) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.kind }} {{ $labels.group }} cannot commit. 'hopmail status' names whom it waits for."

      - alert: HopmailGroupHalted
        expr: max by (kind, group) (hopmail_member_halted) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.kind }} {{ $labels.group }} has lost commits, and serves nothing until a restore. 'hopmail status' names the witness."

      - alert: HopmailClusterSilent
        expr: absent(hopmail_group_served)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No server reports on any group. Check the servers, and the way from Prometheus to them."

      - alert: HopmailServerNotReady
        expr: hopmail_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot help its groups. /readyz says why."

      - alert: HopmailCertificateExpiring
        expr: hopmail_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }}'s certificate ends in {{ $value | humanizeDuration }}. Run 'hopmail credentials renew'."

      - alert: HopmailLeaderFlapping
        expr: max by (kind, group) (delta(hopmail_member_term[10m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.kind }} {{ $labels.group }} keeps holding elections. Check its servers' disks and links."

      - alert: HopmailDevicesLocked
        expr: max(hopmail_device_locks) > 0
        labels: {severity: critical}
        annotations:
          summary: "A restore has locked devices, which get no commands until you unlock them. 'hopmail locks' lists them."

      - alert: HopmailUnknownEffect
        expr: sum(hopmail_alerts{cause="unknown-effect"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "A command may or may not have acted, and its device is held. Check the device, then resolve it."

      - alert: HopmailAgentsNeedAttention
        expr: sum by (cause) (hopmail_alerts{cause!="unknown-effect"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} alerts of the kind {{ $labels.cause }}. 'hopmail status' lists them."

      - alert: HopmailManyHostsDown
        expr: sum(hopmail_hosts{state="down"}) / sum(hopmail_hosts{state!="unknown"}) > 0.05
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of hosts are down."

      - alert: HopmailSlowMail
        expr: histogram_quantile(0.99, sum by (le) (rate(hopmail_message_latency_seconds_bucket[5m]))) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "One message in a hundred takes over {{ $value | humanizeDuration }} to take effect."

      - alert: HopmailMailRefused
        expr: sum(rate(hopmail_messages_refused_total[5m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Full mailboxes are refusing mail. Nothing is lost, but their senders wait."

      - alert: HopmailBacklogOld
        expr: hopmail_backlog_age_seconds > 3600
        labels: {severity: warning}
        annotations:
          summary: "Mail in depot {{ $labels.group }} has waited for {{ $value | humanizeDuration }}. 'hopmail status' names the agents with most."

      - alert: HopmailBacklogFillsDisk
        expr: hopmail_backlog_time_left_seconds < 86400
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "At this rate depot {{ $labels.group }} holds back its producers in {{ $value | humanizeDuration }}. Bring its receivers back, or add disk."

      - alert: HopmailBackupOld
        expr: hopmail_backup_age_seconds >= hopmail_backup_alert_age_seconds and hopmail_backup_alert_age_seconds > 0
        labels: {severity: warning}
        annotations:
          summary: "The newest backup is {{ $value | humanizeDuration }} old. Check that hopmail backup still runs."
