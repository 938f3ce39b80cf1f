# For any of these, "tidewater status --fleet" says what is wrong and what to do.
# They suit a cluster of any size. alerts_test.yml shows when each one fires.
groups:
  - name: tidewater
    rules:
      - alert: TidewaterHasNoLeader
        expr: absent(tidewater_leading == 1)
        for: 30s
        labels: {severity: page}
      - alert: TidewaterIsShortOfCores
        # A core is missing, and the rest are a bare majority or fewer.
        expr: sum(tidewater_voting) < max(tidewater_cores) and sum(tidewater_voting) <= (max(tidewater_cores) + 1) / 2
        for: 1m
        labels: {severity: page}
      - alert: TidewaterDiskFillsWithinSixHours
        # Submits stop at the reserve, not at zero. The reserve moves with the load.
        expr: predict_linear(tidewater_disk_free_bytes[30m], 6 * 3600) < tidewater_disk_reserve_bytes
        for: 10m
        labels: {severity: page}
      - alert: TidewaterDiskIsFull
        # Once submits are refused the disk stops filling, and a forecast sees no danger.
        expr: max_over_time(tidewater_disk_low[2m]) == 1
        labels: {severity: page}
      - alert: TidewaterNodeIsDownOrWaiting
        expr: up{job="tidewater"} == 0 or tidewater_ready == 0
        for: 5m
        labels: {severity: ticket}
      - alert: TidewaterNodeLags
        expr: tidewater_lag_seconds > 2
        for: 2m
        labels: {severity: ticket}
      - alert: TidewaterNodeWarns
        expr: tidewater_warnings > 0
        for: 5m
        labels: {severity: ticket}
      - alert: TidewaterApplicationHasGone
        expr: tidewater_subscription_subscribers == 0
        for: 2m
        labels: {severity: ticket}
      - alert: TidewaterCertificateEndsWithinThreeWeeks
        expr: tidewater_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: ticket}

      # These cover every receiver with only the cores scraped.
      - alert: TidewaterReceiversAreMissingOrDoubled
        expr: sum(tidewater_fleet_reporting) != max(tidewater_fleet_expected)
        for: 5m
        labels: {severity: ticket}
      - alert: TidewaterReceiversAreInTrouble
        expr: sum(tidewater_fleet_troubled + tidewater_fleet_warning) > 0
        for: 5m
        labels: {severity: ticket}
