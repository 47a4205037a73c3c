# Alert rules for servers that Prometheus scrapes as the job "stitchgraph". docs/monitoring.md explains each.
# A rate over 1m has no value if the scrape interval is 1m or more. irate then takes the last two samples
# of the series that are still scraped.
groups:
  - name: stitchgraph
    rules:
      - alert: StitchgraphClusterDown
        # Every other critical alert needs a server that answers.
        expr: max by (job) (up{job="stitchgraph"}) == 0 or absent(up{job="stitchgraph"})
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No server answers, or Prometheus finds none, so every check may be failing."

      - alert: StitchgraphServerDown
        expr: up{job="stitchgraph"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer; its groups have one replica fewer."

      - alert: StitchgraphServerUnheard
        expr: max by (job) (stitchgraph_servers{state="down"}) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The cluster does not hear from {{ $value }} of its servers; /v1/status names them."

      - alert: StitchgraphServerCutOff
        expr: stitchgraph_servers{state="unknown"} > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not hear from the rest of the cluster."

      - alert: StitchgraphGroupWithoutLeader
        expr: min by (job) (stitchgraph_groups_without_leader) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} groups have no leader, so the requests that need them are refused."

      - alert: StitchgraphServerNotReady
        expr: stitchgraph_ready == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A replica on {{ $labels.instance }} has not caught up; /v1/status gives the reason."

      - alert: StitchgraphRequestsFailing
        expr: >-
          sum by (job) (rate(stitchgraph_request_errors_total{code=~"UNAVAILABLE|DEADLINE_EXCEEDED|INTERNAL"}[1m])
            or (irate(stitchgraph_request_errors_total{code=~"UNAVAILABLE|DEADLINE_EXCEEDED|INTERNAL"}[5m])
              and stitchgraph_request_errors_total{code=~"UNAVAILABLE|DEADLINE_EXCEEDED|INTERNAL"}))
          / sum by (job) (rate(stitchgraph_request_errors_total[1m])
            or rate(stitchgraph_request_duration_seconds_count[1m])
            or (irate(stitchgraph_request_errors_total[5m]) and stitchgraph_request_errors_total)
            or (irate(stitchgraph_request_duration_seconds_count[5m]) and stitchgraph_request_duration_seconds_count)) > 0.05
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the requests fail; a group may have no majority."

      - alert: StitchgraphSearchesFailing
        expr: >-
          sum by (job) (rate(stitchgraph_failed_search_checks_total[3m]))
          / sum by (job) (rate(stitchgraph_failed_search_checks_total[3m]) + rate(stitchgraph_searched_checks_total[3m])) > 0.05
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the checks with nearestBan get an error in place of its answer."

      - alert: StitchgraphOverloaded
        expr: >-
          sum by (job) (rate(stitchgraph_request_errors_total{code="RESOURCE_EXHAUSTED"}[1m])
            or (irate(stitchgraph_request_errors_total{code="RESOURCE_EXHAUSTED"}[5m])
              and stitchgraph_request_errors_total{code="RESOURCE_EXHAUSTED"})) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanize }} requests a second are refused with a 429."

      - alert: StitchgraphChecksSlow
        expr: >-
          histogram_quantile(0.99, sum by (job, call, le)
            (rate(stitchgraph_request_duration_seconds_bucket{call=~"edges|component|components|connected"}[5m]))) > 0.1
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
        expr: >-
          sum by (job) (rate(stitchgraph_expired_reports_total[1m])
            or (irate(stitchgraph_expired_reports_total[5m])
              and stitchgraph_expired_reports_total)) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Reports keep reaching the root after its window has passed, so their writes are repeated."

      # increase() extrapolates, so one abort can count as slightly more than 1.
      - alert: StitchgraphSwitchesAborted
        expr: sum by (job) (increase(stitchgraph_aborted_switches_total[10m])) > 1.5
        labels: { severity: warning }
        annotations:
          summary: "Removals or bulk loads have paused all writes repeatedly without becoming visible."

      - alert: StitchgraphFrequentElections
        expr: min_over_time(increase(stitchgraph_elections_total[5m])[15m:5m]) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has had elections in every recent 5-minute period."

      - alert: StitchgraphDiskLow
        expr: stitchgraph_disk_limit_percent > 80
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The data disk of {{ $labels.instance }} is at {{ $value }}% of the use at which edges are refused."

      - alert: StitchgraphMemoryLow
        expr: stitchgraph_memory_limit_percent > 80
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The label indexes of {{ $labels.instance }} have {{ $value }}% of the memory at which edges are refused."

      - alert: StitchgraphRulesNearLimit
        expr: stitchgraph_rule_limit_percent > 80
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The removals and blocks on {{ $labels.instance }} have {{ $value }}% of the heap at which more are refused."

      - alert: StitchgraphLabelIndexNearLimit
        expr: stitchgraph_label_index_limit_percent > 60
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A shard on {{ $labels.instance }} has {{ $value }}% of the size at which edges are refused."

      - alert: StitchgraphDiskStalled
        expr: stitchgraph_disk_stalled > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "A file system call on {{ $labels.instance }} does not return."

      - alert: StitchgraphDiskSlow
        expr: stitchgraph_disk_slow > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The log of {{ $labels.instance }} syncs far slower than the others', so its groups have no fast spare replica."

      - alert: StitchgraphZoneSlow
        expr: sum by (job) (stitchgraph_zone_slow) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} servers are in a zone with slow links to the other zones; 'stitchgraph status' names them."

      - alert: StitchgraphWritesRefused
        expr: max by (job) (stitchgraph_writes_refused) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Writes are refused for lack of disk or memory; writeRefusal in /v1/status has the remedy."

      - alert: StitchgraphAccessSettingsDiffer
        expr: stitchgraph_access_settings_differ > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} uses other tokens or placeholders than most servers."

      - alert: StitchgraphRestoreIncomplete
        expr: max by (job) (stitchgraph_restore_in_progress) > 0
        for: 30m
        labels: { severity: critical }
        annotations:
          summary: "A restore has refused all checks for 30 minutes; restore in /v1/status says what is missing."

      - alert: StitchgraphPurgeDelayed
        expr: max by (job) (stitchgraph_purge_delay_millis) > 86400000
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Downtime or a step of the clocks has delayed historyDays or edgeLifetimeDays by over a day; check the clocks."

      - alert: StitchgraphStandbyLagging
        expr: min by (job) (stitchgraph_replication_lag_millis) > 30000
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The standby is over 30 s behind its source; check that 'stitchgraph replicate' runs and reaches both."

      - alert: StitchgraphFileDamaged
        # Damage that is found at a start precedes the first scrape, so the counter need not rise.
        expr: >-
          increase(stitchgraph_damaged_files_total[1h]) > 0
            or (stitchgraph_damaged_files_total > 0 and process_uptime_seconds < 3600)
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found a damaged file; its log names it. Check the disk."

      - alert: StitchgraphFileUnrepaired
        expr: stitchgraph_unrepaired_files > 0
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "No peer has repaired {{ $value }} damaged files of {{ $labels.instance }}; its log names them."

      - alert: StitchgraphCertificateExpiring
        expr: stitchgraph_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."

      - alert: StitchgraphNewHub
        expr: >-
          max by (job) (stitchgraph_new_hub_added_edges)
            > 100 + 0.0005 * sum by (job) (increase(stitchgraph_edges_written_total[10m]))
        labels: { severity: warning }
        annotations:
          summary: "A node has gained {{ $value | humanize }} edges in 10 minutes; 'stitchgraph hubs --growth' names it."

      - record: job:largest_component_nodes:max
        # The size is 0 until a server has heard from the root.
        expr: max by (job) (stitchgraph_graph_largest_component_nodes) > 0

      - alert: StitchgraphGiantJump
        # The last term allows for three times the growth rate of the half hour before.
        expr: >-
          job:largest_component_nodes:max > 1.01 * job:largest_component_nodes:max offset 10m + 1000
            + clamp_min(job:largest_component_nodes:max offset 10m - job:largest_component_nodes:max offset 40m, 0)
        labels: { severity: warning }
        annotations:
          summary: "The largest component has jumped to {{ $value | humanize }} nodes."

      - record: job:flagged_share:rate10m
        # Fewer checks would make the share too noisy.
        expr: >-
          sum by (job) (increase(stitchgraph_flagged_checks_total[10m]))
            / (sum by (job) (increase(stitchgraph_answered_checks_total[10m])) >= 5000)

      - alert: StitchgraphFlaggedShareRising
        expr: job:flagged_share:rate10m > 1.02 * avg_over_time(job:flagged_share:rate10m[1h] offset 10m) + 0.015
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The share of checks with a ban in their component has risen to {{ $value | humanizePercentage }}."

      - record: job:near_ban_share:rate10m
        # Fewer checks would make the share too noisy.
        expr: >-
          sum by (job) (increase(stitchgraph_near_ban_checks_total[10m]))
            / (sum by (job) (increase(stitchgraph_searched_checks_total[10m])) >= 5000)

      - alert: StitchgraphNearBanShareRising
        expr: job:near_ban_share:rate10m > 1.02 * avg_over_time(job:near_ban_share:rate10m[1h] offset 10m) + 0.015
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The share of checks with a path to a ban has risen to {{ $value | humanizePercentage }}."
