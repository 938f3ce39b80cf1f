# For any of these, "tidewater status --fleet" says what is wrong and what to do.
# They suit any number of clusters, of any size, and judge each by itself. alerts_test.yml shows when each one fires.
groups:
  - name: tidewater
    rules:
      # When each core last said which cluster it is of. A dead one is remembered for as long as it is a target.
      # Where a target has a label "cluster" of its own, Prometheus calls the node's "exported_cluster".
      - record: tidewater:core_seen
        expr: |
          topk by (job, instance) (1,
            max by (job, instance, cluster, exported_cluster) (timestamp(tidewater_info{role="core"}))
            or max by (job, instance, cluster, exported_cluster) (last_over_time(tidewater:core_seen[1d]))
          ) and on (job, instance) up unless on (job, instance) tidewater_info{role!="core"}
      # Always 1. Multiplying by it gives a core's metric the labels of its cluster.
      - record: tidewater:core
        expr: group by (job, instance, cluster, exported_cluster) (tidewater:core_seen)
      - record: tidewater:cluster_voting
        # A core that is cut off from the others would vote, but is not ready.
        expr: |
          sum by (cluster, exported_cluster) (
            tidewater:core * on (job, instance) group_left () (tidewater_ready == 0 or tidewater_voting))
      - record: tidewater:cluster_cores
        expr: max by (cluster, exported_cluster) (tidewater:core * on (job, instance) group_left () tidewater_cores)

      - alert: TidewaterHasNoLeader
        expr: |
          group by (cluster, exported_cluster) (tidewater:core)
            unless group by (cluster, exported_cluster) (tidewater:core and on (job, instance) tidewater_leading == 1)
          or absent(tidewater:core)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No core leads, so nothing commits
          description: Start the cores that are down, and check the network between them.
      - alert: TidewaterIsShortOfCores
        # One more lost core would stop commits. A cluster of one core has chosen that.
        expr: |
          tidewater:cluster_voting <= floor(tidewater:cluster_cores / 2) + 1
            unless (tidewater:cluster_cores == 1 and tidewater:cluster_voting == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The cluster cannot lose another core
          description: Bring back or replace the cores that do not vote. Restart no other until then.
      - alert: TidewaterDiskFillsWithinSixHours
        # Submits stop at the reserve, not at zero. The reserve moves with the load.
        expr: predict_linear(tidewater_disk_free_bytes[30m], 6 * 3600) < tidewater_disk_reserve_bytes
        for: 10m
        labels: {severity: page}
        annotations:
          summary: A core's disk will be full within six hours
          description: Set a retention, trim the log, or enlarge the disk.
      - alert: TidewaterDiskIsFull
        # Once submits are refused the disk stops filling, and a forecast sees no danger.
        expr: max_over_time(tidewater_disk_low[2m]) == 1
        labels: {severity: page}
        annotations:
          summary: A core refuses submits, because its disk is full
          description: Trim the log, or enlarge the disk. Delete no file of the log by hand.
      - alert: TidewaterArchiveIsBehind
        # The cores keep all that it lacks, whatever their retention.
        expr: |
          max by (cluster, exported_cluster, archive) (
            tidewater_archive_lag_seconds * on (job, instance) group_left (cluster, exported_cluster) tidewater:core) > 60
        for: 4m
        labels: {severity: page}
        annotations:
          summary: The archive is over a minute behind
          description: Check its writer and its store. The cores keep all that it lacks, so their disks fill.
      - alert: TidewaterNodeIsDownOrWaiting
        expr: up{job=~"tidewater.*"} == 0 or tidewater_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A node is down, or is not ready
          description: Start it, or read in its status what it waits for.
      - alert: TidewaterNodeLags
        expr: tidewater_lag_seconds > 2
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: A node is over 2 s behind
          description: Its status says whether the line or an application is the cause.
      - alert: TidewaterNodeWarns
        expr: tidewater_warnings > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A node has a warning
          description: Its status has the warning, and the remedy.
      - alert: TidewaterApplicationHasGone
        expr: tidewater_subscription_subscribers == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: A worker has no process
          description: Start the application, or run tidewater retire if it has gone for good.
      - alert: TidewaterCertificateEndsWithinThreeWeeks
        # A short certificate counts only in the last tenth of its life.
        expr: |
          tidewater_certificate_expiry_timestamp_seconds - time() < 21 * 86400
            unless tidewater_certificate_renewal_timestamp_seconds > time()
        labels: {severity: ticket}
        annotations:
          summary: A node's certificate ends soon
          description: Run tidewater renew on the admin machine.

      # These cover every receiver with only the cores scraped.
      - alert: TidewaterReceiversAreMissingOrDoubled
        expr: |
          sum by (cluster, exported_cluster) (tidewater:core * on (job, instance) group_left () tidewater_fleet_reporting)
            != max by (cluster, exported_cluster) (tidewater:core * on (job, instance) group_left () tidewater_fleet_expected)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: More or fewer receivers report than are expected
          description: tidewater status --fleet names them. Retire a depot that has closed.
      - alert: TidewaterReceiversAreInTrouble
        expr: sum by (cluster, exported_cluster) (tidewater:core * on (job, instance) group_left () (tidewater_fleet_troubled + tidewater_fleet_warning)) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Some receivers are not ready, or have warnings
          description: tidewater status --fleet names them, and says what to do.
