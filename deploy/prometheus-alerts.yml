# Alert rules for servers that Prometheus scrapes as the job "stitchgraph". docs/monitoring.md explains each.
groups:
  - name: stitchgraph
    rules:
      - alert: StitchgraphServerDown
        expr: up{job="stitchgraph"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer; its groups have one replica fewer."

      - alert: StitchgraphServerNotReady
        expr: stitchgraph_ready == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A replica on {{ $labels.instance }} has not caught up; /v1/status gives the reason."

      - alert: StitchgraphRequestsFailing
        expr: sum by (job) (rate(stitchgraph_request_errors_total{code=~"UNAVAILABLE|DEADLINE_EXCEEDED|INTERNAL"}[1m])) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanize }} requests a second fail; a group may have no majority."

      - alert: StitchgraphOverloaded
        expr: sum by (job) (rate(stitchgraph_request_errors_total{code="RESOURCE_EXHAUSTED"}[1m])) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanize }} requests a second are refused with a 429."

      - alert: StitchgraphChecksSlow
        expr: >-
          histogram_quantile(0.99, sum by (job, call, le)
            (rate(stitchgraph_request_duration_seconds_bucket{call=~"edges|component|connected"}[5m]))) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of {{ $labels.call }} is {{ $value | humanizeDuration }}."

      - alert: StitchgraphReplicaLagging
        expr: stitchgraph_replica_version_lag > 10000
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The replica of group {{ $labels.group }} on {{ $labels.instance }} is {{ $value }} versions behind."

      - alert: StitchgraphReportsExpiring
        expr: sum by (job) (rate(stitchgraph_expired_reports_total[1m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Reports keep reaching the root after its window has passed, so their writes are repeated."

      - alert: StitchgraphFrequentElections
        expr: min_over_time(increase(stitchgraph_elections_total[5m])[15m:5m]) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has had elections in every recent 5-minute period."

      - alert: StitchgraphDiskLow
        expr: disk_free_bytes{job="stitchgraph"} / disk_total_bytes{job="stitchgraph"} < 0.15
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The data disk of {{ $labels.instance }} has {{ $value | humanizePercentage }} free."

      - alert: StitchgraphRunawayMerge
        expr: >-
          max by (job) (stitchgraph_graph_largest_component_nodes)
            > 1.2 * max by (job) (stitchgraph_graph_largest_component_nodes offset 10m) + 10000
        labels: { severity: warning }
        annotations:
          summary: "The largest component grew by over 20% in 10 minutes, to {{ $value | humanize }} nodes."
