# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy cluster of three raises nothing
    interval: 1m
    input_series:
      - {series: 'tidewater_info{instance="a", role="core", cluster="prod"}', values: 1x60}
      - {series: 'up{instance="a"}', values: 1x60}
      - {series: 'tidewater_info{instance="b", role="core", cluster="prod"}', values: 1x60}
      - {series: 'up{instance="b"}', values: 1x60}
      - {series: 'tidewater_info{instance="c", role="core", cluster="prod"}', values: 1x60}
      - {series: 'up{instance="c"}', values: 1x60}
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
      - {series: 'tidewater_info{role="core", cluster="prod"}', values: 1x10}
      - {series: 'up{}', values: 1x10}
      - {series: tidewater_voting, values: 1x10}
      - {series: tidewater_cores, values: 1x10}
    alert_rule_test:
      - {alertname: TidewaterIsShortOfCores, eval_time: 10m, exp_alerts: []}

  - name: two of three are short
    interval: 1m
    input_series:
      - {series: 'tidewater_info{role="core", cluster="prod"}', values: 1x10}
      - {series: 'up{}', values: 1x10}
      - {series: tidewater_voting, values: 2x10}
      - {series: tidewater_cores, values: 3x10}
    alert_rule_test:
      - {alertname: TidewaterIsShortOfCores, eval_time: 10m, exp_alerts: [{exp_labels: &prod {severity: page, cluster: prod},
          exp_annotations: &isShortOfCores {summary: "The cluster cannot lose another core", description: "Bring back or replace the cores that do not vote. Restart no other until then."}}]}

  - name: five of seven are enough, and four are short
    interval: 1m
    input_series:
      - {series: 'tidewater_info{role="core", cluster="prod"}', values: 1x21}
      - {series: 'up{}', values: 1x21}
      - {series: tidewater_voting, values: 5x10 4x10}
      - {series: tidewater_cores, values: 7x21}
    alert_rule_test:
      - {alertname: TidewaterIsShortOfCores, eval_time: 10m, exp_alerts: []}
      - {alertname: TidewaterIsShortOfCores, eval_time: 20m, exp_alerts: [{exp_labels: *prod, exp_annotations: *isShortOfCores}]}

  - name: five of six are enough, and four are short
    interval: 1m
    input_series:
      - {series: 'tidewater_info{role="core", cluster="prod"}', values: 1x21}
      - {series: 'up{}', values: 1x21}
      - {series: tidewater_voting, values: 5x10 4x10}
      - {series: tidewater_cores, values: 6x21}
    alert_rule_test:
      - {alertname: TidewaterIsShortOfCores, eval_time: 10m, exp_alerts: []}
      - {alertname: TidewaterIsShortOfCores, eval_time: 20m, exp_alerts: [{exp_labels: *prod, exp_annotations: *isShortOfCores}]}

  - name: four of four are enough, and three are short
    interval: 1m
    input_series:
      - {series: 'tidewater_info{role="core", cluster="prod"}', values: 1x21}
      - {series: 'up{}', values: 1x21}
      - {series: tidewater_voting, values: 4x10 3x10}
      - {series: tidewater_cores, values: 4x21}
    alert_rule_test:
      - {alertname: TidewaterIsShortOfCores, eval_time: 10m, exp_alerts: []}
      - {alertname: TidewaterIsShortOfCores, eval_time: 20m, exp_alerts: [{exp_labels: *prod, exp_annotations: *isShortOfCores}]}

  - name: two of two are short
    interval: 1m
    input_series:
      - {series: 'tidewater_info{role="core", cluster="prod"}', values: 1x21}
      - {series: 'up{}', values: 1x21}
      - {series: tidewater_voting, values: 3x10 2x10}
      - {series: tidewater_cores, values: 3x10 2x10}
    alert_rule_test:
      - {alertname: TidewaterIsShortOfCores, eval_time: 10m, exp_alerts: []}
      - {alertname: TidewaterIsShortOfCores, eval_time: 20m, exp_alerts: [{exp_labels: *prod, exp_annotations: *isShortOfCores}]}

  - name: a core that is cut off does not count
    interval: 1m
    input_series:
      - {series: 'tidewater_info{role="core", cluster="prod"}', values: 1x21}
      - {series: 'up{}', values: 1x21}
      - {series: tidewater_voting, values: 2x21}
      - {series: tidewater_cores, values: 3x21}
      - {series: 'tidewater_info{instance="far", role="core", cluster="prod"}', values: 1x21}
      - {series: 'up{instance="far"}', values: 1x21}
      - {series: 'tidewater_voting{instance="far"}', values: 1x21}
      - {series: 'tidewater_ready{instance="far"}', values: 1x10 0x10}
    alert_rule_test:
      - {alertname: TidewaterIsShortOfCores, eval_time: 10m, exp_alerts: []}
      - {alertname: TidewaterIsShortOfCores, eval_time: 20m, exp_alerts: [{exp_labels: *prod, exp_annotations: *isShortOfCores}]}

  - name: a disk that reaches the reserve in five hours, and zero in fourteen
    interval: 1m
    input_series:
      - {series: tidewater_disk_free_bytes, values: 876870912-1000000x40}
      - {series: tidewater_disk_reserve_bytes, values: 536870912x40}
    alert_rule_test:
      - {alertname: TidewaterDiskFillsWithinSixHours, eval_time: 40m, exp_alerts: [{exp_labels: &page {severity: page},
          exp_annotations: &diskFillsWithinSixHours {summary: "A core's disk will be full within six hours", description: "Set a retention, trim the log, or enlarge the disk."}}]}

  - name: a disk that has stopped filling because submits are refused, until it is trimmed
    interval: 1m
    input_series:
      - {series: tidewater_disk_free_bytes, values: 6e8x120 1e11x10}
      - {series: tidewater_disk_reserve_bytes, values: 536870912x131}
      - {series: tidewater_disk_low, values: 1x120 0x10}
    alert_rule_test:
      - {alertname: TidewaterDiskIsFull, eval_time: 0m, exp_alerts: [{exp_labels: *page,
          exp_annotations: &diskIsFull {summary: "A core refuses submits, because its disk is full", description: "Trim the log, or enlarge the disk. Delete no file of the log by hand."}}]}
      - {alertname: TidewaterDiskIsFull, eval_time: 120m, exp_alerts: [{exp_labels: *page, exp_annotations: *diskIsFull}]}
      - {alertname: TidewaterDiskIsFull, eval_time: 130m, exp_alerts: []}

  - name: an archive whose writer stops after ten minutes, and returns after ten more
    interval: 1m
    input_series:
      - {series: 'tidewater_info{instance="a", role="core", cluster="prod"}', values: 1x30}
      - {series: 'up{instance="a"}', values: 1x30}
      - {series: 'tidewater_info{instance="b", role="core", cluster="prod"}', values: 1x30}
      - {series: 'up{instance="b"}', values: 1x30}
      - {series: 'tidewater_info{instance="s", role="core", cluster="staging"}', values: 1x30}
      - {series: 'up{instance="s"}', values: 1x30}
      - {series: 'tidewater_archive_lag_seconds{instance="s", archive="main"}', values: 5x7 65+60x2 5x15}
      - {series: 'tidewater_archive_lag_seconds{instance="a", archive="main"}', values: 5x10 65+60x9 5x5}
      - {series: 'tidewater_archive_lag_seconds{instance="b", archive="main"}', values: 5x10 65+60x9 5x5}
    alert_rule_test:
      - {alertname: TidewaterArchiveIsBehind, eval_time: 14m, exp_alerts: []}
      - {alertname: TidewaterArchiveIsBehind, eval_time: 15m, exp_alerts: [{exp_labels: {severity: page, cluster: prod, archive: main},
          exp_annotations: &archiveIsBehind {summary: "The archive is over a minute behind", description: "Check its writer and its store. The cores keep all that it lacks, so their disks fill."}}]}
      - {alertname: TidewaterArchiveIsBehind, eval_time: 22m, exp_alerts: []}

  - name: a certificate of 14 days gets a ticket only once it is due
    interval: 1m
    input_series:
      - {series: tidewater_certificate_expiry_timestamp_seconds, values: 121260x10}
      - {series: tidewater_certificate_renewal_timestamp_seconds, values: 300x10}
    alert_rule_test:
      - {alertname: TidewaterCertificateEndsWithinThreeWeeks, eval_time: 4m, exp_alerts: []}
      - {alertname: TidewaterCertificateEndsWithinThreeWeeks, eval_time: 6m, exp_alerts: [{exp_labels: {severity: ticket},
          exp_annotations: &certificateEndsWithinThreeWeeks {summary: "A node's certificate ends soon", description: "Run tidewater renew on the admin machine."}}]}

  - name: troubles that last get a ticket
    interval: 1m
    input_series:
      - {series: 'tidewater_info{role="core", cluster="prod"}', values: 1x10}
      - {series: 'up{}', values: 1x10}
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
      - {alertname: TidewaterNodeWarns, eval_time: 10m, exp_alerts: [{exp_labels: &ticket {severity: ticket},
          exp_annotations: &nodeWarns {summary: "A node has a warning", description: "Its status has the warning, and the remedy."}}]}
      - {alertname: TidewaterNodeIsDownOrWaiting, eval_time: 10m, exp_alerts: [{exp_labels: *ticket,
          exp_annotations: &nodeIsDownOrWaiting {summary: "A node is down, or is not ready", description: "Start it, or read in its status what it waits for."}}]}
      - {alertname: TidewaterNodeLags, eval_time: 10m, exp_alerts: [{exp_labels: *ticket,
          exp_annotations: &nodeLags {summary: "A node is over 2 s behind", description: "Its status says whether the line or an application is the cause."}}]}
      - {alertname: TidewaterApplicationHasGone, eval_time: 10m, exp_alerts: [{exp_labels: *ticket,
          exp_annotations: &applicationHasGone {summary: "A worker has no process", description: "Start the application, or run tidewater retire if it has gone for good."}}]}
      - {alertname: TidewaterCertificateEndsWithinThreeWeeks, eval_time: 10m, exp_alerts: [{exp_labels: *ticket, exp_annotations: *certificateEndsWithinThreeWeeks}]}
      - {alertname: TidewaterReceiversAreMissingOrDoubled, eval_time: 10m, exp_alerts: [{exp_labels: &prodTicket {severity: ticket, cluster: prod},
          exp_annotations: &receiversAreMissingOrDoubled {summary: "More or fewer receivers report than are expected", description: "tidewater status --fleet names them. Retire a depot that has closed."}}]}
      - {alertname: TidewaterReceiversAreInTrouble, eval_time: 10m, exp_alerts: [{exp_labels: *prodTicket,
          exp_annotations: &receiversAreInTrouble {summary: "Some receivers are not ready, or have warnings", description: "tidewater status --fleet names them, and says what to do."}}]}
      - {alertname: TidewaterHasNoLeader, eval_time: 10m, exp_alerts: [{exp_labels: *prod,
          exp_annotations: &hasNoLeader {summary: "No core leads, so nothing commits", description: "Start the cores that are down, and check the network between them."}}]}

  - name: a healthy staging cluster does not hide a dead one, for days, until that is no target
    interval: 1m
    input_series:
      - {series: 'tidewater_info{instance="s", role="core", cluster="staging"}', values: 1x2000}
      - {series: 'up{instance="s"}', values: 1x2000}
      - {series: 'tidewater_leading{instance="s"}', values: 1x2000}
      - {series: 'tidewater_info{instance="p", role="core", cluster="prod"}', values: 1x5 stale}
      - {series: 'up{instance="p"}', values: 1x5 0x1900 stale}
      - {series: 'tidewater_leading{instance="p"}', values: 1x5 stale}
    alert_rule_test:
      - {alertname: TidewaterHasNoLeader, eval_time: 5m, exp_alerts: []}
      - {alertname: TidewaterHasNoLeader, eval_time: 8m, exp_alerts: [{exp_labels: *prod, exp_annotations: *hasNoLeader}]}
      - {alertname: TidewaterHasNoLeader, eval_time: 30h, exp_alerts: [{exp_labels: *prod, exp_annotations: *hasNoLeader}]}
      - {alertname: TidewaterHasNoLeader, eval_time: 33h, exp_alerts: []}

  - name: nor do its cores and receivers make up for those that another lacks
    interval: 1m
    input_series:
      - {series: 'tidewater_info{instance="s", role="core", cluster="staging"}', values: 1x10}
      - {series: 'up{instance="s"}', values: 1x10}
      - {series: 'tidewater_info{instance="p", role="core", cluster="prod"}', values: 1x10}
      - {series: 'up{instance="p"}', values: 1x10}
      - {series: 'tidewater_voting{instance="s"}', values: 3x10}
      - {series: 'tidewater_voting{instance="p"}', values: 4x10}
      - {series: 'tidewater_cores{instance="s"}', values: 3x10}
      - {series: 'tidewater_cores{instance="p"}', values: 7x10}
      - {series: 'tidewater_fleet_expected{instance="s"}', values: 1x10}
      - {series: 'tidewater_fleet_expected{instance="p"}', values: 5x10}
      - {series: 'tidewater_fleet_reporting{instance="s"}', values: 1x10}
      - {series: 'tidewater_fleet_reporting{instance="p"}', values: 4x10}
    alert_rule_test:
      - {alertname: TidewaterIsShortOfCores, eval_time: 10m, exp_alerts: [{exp_labels: *prod, exp_annotations: *isShortOfCores}]}
      - {alertname: TidewaterReceiversAreMissingOrDoubled, eval_time: 10m, exp_alerts: [{exp_labels: *prodTicket, exp_annotations: *receiversAreMissingOrDoubled}]}

  - name: two clusters whose targets share a label "cluster"
    interval: 1m
    input_series:
      - {series: 'tidewater_info{instance="s", role="core", exported_cluster="staging", cluster="k8s"}', values: 1x10}
      - {series: 'up{instance="s"}', values: 1x10}
      - {series: 'tidewater_leading{instance="s"}', values: 1x10}
      - {series: 'tidewater_info{instance="p", role="core", exported_cluster="prod", cluster="k8s"}', values: 1x10}
      - {series: 'up{instance="p"}', values: 1x10}
      - {series: 'tidewater_leading{instance="p"}', values: 0x10}
    alert_rule_test:
      - {alertname: TidewaterHasNoLeader, eval_time: 10m, exp_alerts: [{exp_labels: {severity: page, cluster: k8s, exported_cluster: prod}, exp_annotations: *hasNoLeader}]}

  - name: a core that joins a new cluster leaves its old one
    interval: 1m
    input_series:
      - {series: 'tidewater_info{instance="p", role="core", cluster="old"}', values: 1x5 stale}
      - {series: 'up{instance="p"}', values: 1x20}
      - {series: 'tidewater_info{instance="p", role="core", cluster="new"}', values: _x6 1x14}
      - {series: 'tidewater_leading{instance="p"}', values: 1x20}
    alert_rule_test:
      - {alertname: TidewaterHasNoLeader, eval_time: 20m, exp_alerts: []}

  - name: no core has ever answered
    interval: 1m
    input_series:
      - {series: up, values: 0x10}
    alert_rule_test:
      - {alertname: TidewaterHasNoLeader, eval_time: 10m, exp_alerts: [{exp_labels: *page, exp_annotations: *hasNoLeader}]}
