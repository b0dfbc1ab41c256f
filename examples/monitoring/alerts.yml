# Alert rules for Prometheus. docs/operators/monitoring.md says how to scrape a node.
groups:
  - name: emberline
    rules:
      - alert: EmberlineNodeSilent
        expr: up{job=~"emberline.*"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      # Each boot begins the other rules' times again.
      - alert: EmberlineRestarting
        expr: resets(emberline_uptime_seconds[10m]) > 2
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting"
      - alert: EmberlinePaused
        expr: emberline_paused_seconds > 30 * emberline_slowdown
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is not delivering; `emberline status` says why"
      - alert: EmberlineAlarm
        expr: emberline_alarms > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has an alarm; `emberline status` shows it"
      - alert: EmberlineUnitNotReady
        expr: emberline_topics_not_ready > 0 or emberline_units{condition="not_ready"} > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} knows of a gate or a siren that no program serves; see `emberline nodes`"
      - alert: EmberlineUnitAstray
        expr: emberline_topics_astray > 0 or emberline_units{condition="astray"} > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} knows of a position that is not the wanted one; see `emberline nodes`"
      - alert: EmberlineNoVoterToSpare
        expr: >-
          emberline_voters_to_spare < 1 and emberline_voters > 2
          and emberline_uptime_seconds > 120 * (emberline_slowdown - 1)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Losing one more voter would stop the mesh"
      # increase() misses what a counter had when it was first seen, as after a power cut, and a counter
      # that is back at its old value after a restart.
      - alert: EmberlineCommandNotSent
        expr: >-
          increase(emberline_commands_settled_total{state=~"expired|unsent|in_doubt"}[5m]) > 0
          or (emberline_commands_settled_total{state=~"expired|unsent|in_doubt"} > 0
              unless emberline_commands_settled_total{state=~"expired|unsent|in_doubt"} offset 5m)
          or (emberline_commands_settled_total{state=~"expired|unsent|in_doubt"} > 0
              and ignoring (state) emberline_uptime_seconds < 300)
        labels: {severity: critical}
        annotations:
          summary: "A command at {{ $labels.instance }} ended as {{ $labels.state }}"
      - alert: EmberlineCommandFailed
        expr: >-
          increase(emberline_commands_failed_total[5m]) > 0
          or (emberline_commands_failed_total > 0
              unless emberline_commands_failed_total offset 5m)
          or (emberline_commands_failed_total > 0
              and emberline_uptime_seconds < 300)
        labels: {severity: critical}
        annotations:
          summary: "A target failed a command from {{ $labels.instance }}"
      - alert: EmberlineCommandOverridden
        expr: >-
          increase(emberline_commands_overridden_total[5m]) > 0
          or (emberline_commands_overridden_total > 0
              unless emberline_commands_overridden_total offset 5m)
          or (emberline_commands_overridden_total > 0
              and emberline_uptime_seconds < 300)
        labels: {severity: warning}
        annotations:
          summary: "Nobody acts on a command from {{ $labels.instance }}"
      - alert: EmberlineCommandUnconfirmed
        expr: >-
          increase(emberline_commands_unconfirmed_total[5m]) > 0
          or (emberline_commands_unconfirmed_total > 0
              unless emberline_commands_unconfirmed_total offset 5m)
          or (emberline_commands_unconfirmed_total > 0
              and emberline_uptime_seconds < 300)
        labels: {severity: critical}
        annotations:
          summary: "A target has not reported on a command from {{ $labels.instance }}"
      - alert: EmberlineCommandsSlow
        expr: histogram_quantile(0.9, rate(emberline_command_accept_seconds_bucket[5m])) > 10 * emberline_slowdown
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A tenth of the commands at {{ $labels.instance }} take over 10 s, times the slow-down, to be accepted"
