# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy cluster of three raises nothing
    interval: 1m
    input_series:
      - {series: 'tidewater_leading{instance="a"}', values: 1x60}
      - {series: 'tidewater_voting{instance="a"}', values: 1x60}
      - {series: 'tidewater_voting{instance="b"}', values: 1x60}
      - {series: 'tidewater_voting{instance="c"}', values: 1x60}
      - {series: 'tidewater_cores{instance="a"}', values: 3x60}
      - {series: 'tidewater_warnings{instance="a"}', values: 0x60}
      - {series: 'tidewater_lag_seconds{instance="a"}', values: 1x60}
      - {series: 'tidewater_disk_free_bytes{instance="a"}', values: 1e12-1e6x60}
      - {series: 'tidewater_disk_reserve_bytes{instance="a"}', values: 536870912x60}
      - {series: 'tidewater_disk_low{instance="a"}', values: 0x60}
      - {series: 'tidewater_fleet_expected{instance="a"}', values: 5x60}
      - {series: 'tidewater_fleet_expected{instance="b"}', values: 5x60}
      - {series: 'tidewater_fleet_reporting{instance="a"}', values: 2x60}
      - {series: 'tidewater_fleet_reporting{instance="b"}', values: 3x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 60m, exp_samples: []}

  - name: one core of one is enough
    interval: 1m
    input_series:
      - {series: tidewater_voting, values: 1x10}
      - {series: tidewater_cores, values: 1x10}
    alert_rule_test:
      - {alertname: TidewaterIsShortOfCores, eval_time: 10m, exp_alerts: []}

  - name: two of three are short
    interval: 1m
    input_series:
      - {series: tidewater_voting, values: 2x10}
      - {series: tidewater_cores, values: 3x10}
    alert_rule_test:
      - {alertname: TidewaterIsShortOfCores, eval_time: 10m, exp_alerts: [&page {exp_labels: {severity: page}}]}

  - name: five of seven are enough, and four are short
    interval: 1m
    input_series:
      - {series: tidewater_voting, values: 5x10 4x10}
      - {series: tidewater_cores, values: 7x21}
    alert_rule_test:
      - {alertname: TidewaterIsShortOfCores, eval_time: 10m, exp_alerts: []}
      - {alertname: TidewaterIsShortOfCores, eval_time: 20m, exp_alerts: [*page]}

  - name: a disk that reaches the reserve in five hours, and zero in fourteen
    interval: 1m
    input_series:
      - {series: tidewater_disk_free_bytes, values: 876870912-1000000x40}
      - {series: tidewater_disk_reserve_bytes, values: 536870912x40}
    alert_rule_test:
      - {alertname: TidewaterDiskFillsWithinSixHours, eval_time: 40m, exp_alerts: [*page]}

  - name: a disk that has stopped filling because submits are refused, until it is trimmed
    interval: 1m
    input_series:
      - {series: tidewater_disk_free_bytes, values: 6e8x120 1e11x10}
      - {series: tidewater_disk_reserve_bytes, values: 536870912x131}
      - {series: tidewater_disk_low, values: 1x120 0x10}
    alert_rule_test:
      - {alertname: TidewaterDiskIsFull, eval_time: 0m, exp_alerts: [*page]}
      - {alertname: TidewaterDiskIsFull, eval_time: 120m, exp_alerts: [*page]}
      - {alertname: TidewaterDiskIsFull, eval_time: 130m, exp_alerts: []}

  - name: troubles that last get a ticket
    interval: 1m
    input_series:
      - {series: tidewater_warnings, values: 1x10}
      - {series: tidewater_ready, values: 0x10}
      - {series: tidewater_lag_seconds, values: 3+60x10}
      - {series: tidewater_subscription_subscribers, values: 0x10}
      - {series: tidewater_certificate_expiry_timestamp_seconds, values: 86400x10}
      - {series: tidewater_fleet_expected, values: 5x10}
      - {series: tidewater_fleet_reporting, values: 4x10}
      - {series: tidewater_fleet_troubled, values: 1x10}
      - {series: tidewater_fleet_warning, values: 0x10}
    alert_rule_test:
      - {alertname: TidewaterNodeWarns, eval_time: 1m, exp_alerts: []}
      - {alertname: TidewaterNodeWarns, eval_time: 10m, exp_alerts: [&ticket {exp_labels: {severity: ticket}}]}
      - {alertname: TidewaterNodeIsDownOrWaiting, eval_time: 10m, exp_alerts: [*ticket]}
      - {alertname: TidewaterNodeLags, eval_time: 10m, exp_alerts: [*ticket]}
      - {alertname: TidewaterApplicationHasGone, eval_time: 10m, exp_alerts: [*ticket]}
      - {alertname: TidewaterCertificateEndsWithinThreeWeeks, eval_time: 10m, exp_alerts: [*ticket]}
      - {alertname: TidewaterReceiversAreMissingOrDoubled, eval_time: 10m, exp_alerts: [*ticket]}
      - {alertname: TidewaterReceiversAreInTrouble, eval_time: 10m, exp_alerts: [*ticket]}
      - {alertname: TidewaterHasNoLeader, eval_time: 10m, exp_alerts: [*page]}
