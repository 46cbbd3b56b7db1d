# Run with: promtool test rules packaging/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: a healthy cluster raises nothing
    interval: 1m
    input_series:
      - {series: 'comove_leader{node="gateway-1",role="gateway"}', values: 1x60}
      - {series: 'comove_leader{node="gateway-2",role="gateway"}', values: 0x60}
      - {series: 'comove_missing_lines{node="gateway-2",role="gateway"}', values: 1x60}
      - {series: 'comove_no_quotes{node="gateway-1"}', values: 0x60}
      - {series: 'comove_line_silent{node="gateway-1",line="a"}', values: 0x60}
      - {series: 'comove_line_lag_seconds{node="gateway-1",line="a"}', values: 0.9x60}
      - {series: 'comove_line_late_quotes_total{node="gateway-1",line="a"}', values: 7x60}
      - {series: 'comove_stage_seconds_bucket{stage="close_to_screens",le="0.5"}', values: 0x60}
      - {series: 'comove_stage_seconds_bucket{stage="close_to_screens",le="1"}', values: 0+60x60}
      - {series: 'comove_stage_seconds_bucket{stage="close_to_screens",le="+Inf"}', values: 0+60x60}
      - {series: 'comove_ready{node="publisher-1",role="publisher"}', values: 1x60}
      - {series: 'comove_ready{node="publisher-2",role="publisher"}', values: 0x60}
      - {series: 'comove_disk_free_bytes{node="gateway-1",role="gateway"}', values: 1e12-1e8x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 45m, exp_samples: []}

  - name: a site's leader does not stand for another log's, and a site that is cut off pages
    interval: 1m
    input_series:
      - {series: 'comove_leader{node="gateway-1",role="gateway"}', values: 0x60}
      - {series: 'comove_leader{node="a-gateway-1",role="gateway",site="a"}', values: 1x60}
      - {series: 'comove_site_linked{node="a-gateway-1",site="a"}', values: 0x60}
      - {series: 'comove_no_quotes{node="a-gateway-1",site="a"}', values: 1x60}
      - {series: 'comove_leader{node="b-gateway-1",role="gateway",site="b"}', values: 1 1 stale}
      - {series: 'comove_ready{node="publisher-1",role="publisher"}', values: 1x60}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="ComoveNoLeader"}', value: 1}
          - {labels: '{alertname="ComoveSiteCutOff",site="a"}', value: 1}
          - {labels: '{alertname="ComoveSiteNoLeader",site="b"}', value: 1}

  - name: a lost quorum, stale screens and a filling disk page
    interval: 1m
    input_series:
      - {series: 'comove_leader{node="gateway-1",role="gateway"}', values: 1 0x60}
      - {series: 'comove_ready{node="publisher-1",role="publisher"}', values: 1 0x60}
      - {series: 'comove_disk_free_bytes{node="gateway-1",role="gateway"}', values: 2e10-1e8x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="ComoveNoLeader"}', value: 1}
          - {labels: '{alertname="ComoveScreensStale"}', value: 1}
          - {labels: '{alertname="ComoveDiskFilling"}', value: 1}

  - name: a disputed group pages at once, and a lack of help from the farm once it lasts
    interval: 15s
    input_series:
      - {series: 'comove_disputed_groups_total{node="publisher-1"}', values: 0x4 1x20}
      - {series: 'comove_unaided{node="publisher-1"}', values: 0x4 1 0x4 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertname=~".*Disputed|.*Unaided",alertstate="firing"})
        eval_time: 90s
        exp_samples: [{labels: '{alertname="ComoveGroupsDisputed"}', value: 1}]
      - expr: count(ALERTS{alertname="ComoveUnaided",alertstate="firing"})
        eval_time: 4m
        exp_samples: [{labels: '{}', value: 1}]

  - name: losing every publisher pages
    interval: 1m
    input_series:
      - {series: 'comove_ready{node="publisher-1",role="publisher"}', values: 1x5 stale}
    promql_expr_test:
      - expr: count(ALERTS{alertname="ComoveScreensStale",alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{}', value: 1}]

  - name: a certificate is reported from 30 days before it expires
    interval: 1m
    input_series:
      - {series: 'comove_certificate_expiry_time_seconds{node="judge-1"}', values: 2592600x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertname=~"ComoveCertificate.*"}', eval_time: 5m, exp_samples: []}
      - expr: count by (severity) (ALERTS{alertname=~"ComoveCertificate.*"})
        eval_time: 15m
        exp_samples: [{labels: '{severity="ticket"}', value: 1}]

  - name: a silent line pages by name, until all are silent
    interval: 1m
    input_series:
      - {series: 'comove_leader{node="gateway-1",role="gateway"}', values: 1x20}
      - {series: 'comove_no_quotes{node="gateway-1"}', values: 0x9 1x10}
      - {series: 'comove_line_silent{node="gateway-1",line="a"}', values: 0x9 1x10}
      - {series: 'comove_line_silent{node="gateway-1",line="b"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, line) (ALERTS{alertname=~"Comove(NoQuotes|LineSilent)"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="ComoveLineSilent",line="b"}', value: 1}]
      - expr: count by (alertname, line) (ALERTS{alertname=~"Comove(NoQuotes|LineSilent)"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="ComoveNoQuotes"}', value: 1}]

  - name: lines that are behind or have late quotes are named, even at their first scrape
    interval: 1m
    input_series:
      - {series: 'comove_line_lag_seconds{node="gateway-1",line="a"}', values: 0.1x9 12x10}
      - {series: 'comove_line_late_quotes_total{node="gateway-1",line="a"}', values: 0x9 100+100x10}
      - {series: 'comove_line_late_quotes_total{node="gateway-1",line="b"}', values: _x11 390x9}
    promql_expr_test:
      - expr: count by (alertname, line) (ALERTS{alertstate="firing",line!=""})
        eval_time: 13m
        exp_samples:
          - {labels: '{alertname="ComoveLineBehind",line="a"}', value: 1}
          - {labels: '{alertname="ComoveLateQuotes",line="a"}', value: 1}
          - {labels: '{alertname="ComoveLateQuotes",line="b"}', value: 1}

  - name: a line whose clock stays fast or slow is named
    interval: 1m
    input_series:
      - {series: 'comove_line_clock_error_seconds{node="gateway-1",line="fast"}', values: 2x10}
      - {series: 'comove_line_clock_error_seconds{node="gateway-1",line="slow"}', values: -2x10}
      - {series: 'comove_line_clock_error_seconds{node="gateway-1",line="right"}', values: 0.01x10}
    promql_expr_test:
      - expr: count by (alertname, line) (ALERTS{alertstate="firing",line!=""})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="ComoveLineClockWrong",line="fast"}', value: 1}
          - {labels: '{alertname="ComoveLineClockWrong",line="slow"}', value: 1}

  - name: instruments that stay left out are reported once, however many gateways say so
    interval: 1m
    input_series:
      - {series: 'comove_instruments_left_out{node="gateway-1"}', values: 0x4 7x10 0x5}
      - {series: 'comove_instruments_left_out{node="gateway-2"}', values: 0x4 7x10 0x5}
    alert_rule_test:
      - {alertname: ComoveInstrumentsLeftOut, eval_time: 7m, exp_alerts: []}
      - alertname: ComoveInstrumentsLeftOut
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "7 instruments have no edges, because the correlators are full."}
      - {alertname: ComoveInstrumentsLeftOut, eval_time: 18m, exp_alerts: []}

  - name: damage is reported only if it lasts
    interval: 1m
    input_series:
      - {series: 'comove_log_damaged_files{node="gateway-1"}', values: 1x5 0x40}
      - {series: 'comove_log_damaged_files{node="gateway-2"}', values: 1x45}
    promql_expr_test:
      - expr: count by (node) (ALERTS{alertname="ComoveLogDamaged",alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{node="gateway-2"}', value: 1}]

  - name: the archive is behind only if it is so for every gateway of a log
    interval: 1m
    input_series:
      - {series: 'comove_archive_age_seconds{node="gateway-1"}', values: 0+60x40}
      - {series: 'comove_archive_age_seconds{node="gateway-2"}', values: 20x20 20+60x20}
      - {series: 'comove_archive_failing{node="gateway-1"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertname=~"ComoveArchive.*",alertstate="firing"})
        eval_time: 20m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertname=~"ComoveArchive.*",alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="ComoveArchiveBehind"}', value: 1}
          - {labels: '{alertname="ComoveArchiveFailing"}', value: 1}

  - name: the first late result is noticed, and forgotten
    interval: 1m
    input_series:
      - {series: 'comove_late_results_total{node="publisher-1"}', values: 0x10 1x30}
    alert_rule_test:
      - alertname: ComoveLateResults
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: Results have reached screens more than two seconds late.}
      - {alertname: ComoveLateResults, eval_time: 20m, exp_alerts: []}

  - name: a slow node is named with its cause if that keeps coming back, and so is a lossy way
    interval: 1m
    input_series:
      - {series: 'comove_slow{node="gateway-1",instance="a:1",cause="stalls"}', values: 1 1 0 1 1 0 1 1 0 1 1}
      - {series: 'comove_slow{node="gateway-1",instance="a:1",cause="disk"}', values: 0x6 1 0x3}
      - {series: 'comove_judge_slow{node="judge-2",instance="b:1"}', values: 1x10}
      - {series: 'comove_peer_loss_ratio{node="gateway-1",peer="gateway-2"}', values: 0.03x10}
      - {series: 'comove_peer_loss_ratio{node="gateway-1",peer="gateway-3"}', values: 0.003x10}
    alert_rule_test:
      - alertname: ComoveNodeSlow
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: ticket, node: gateway-1, instance: "a:1", cause: stalls}
            exp_annotations: {summary: "gateway-1 at a:1 is slow or unsound. Cause: stalls."}
          - exp_labels: {severity: ticket, node: judge-2, instance: "b:1", cause: lists}
            exp_annotations: {summary: "judge-2 at b:1 is slow or unsound. Cause: lists."}
      - alertname: ComovePacketLoss
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: ticket, node: gateway-1, peer: gateway-2}
            exp_annotations: {summary: Packets are lost between gateway-1 and gateway-2.}

  - name: slow list views are not hidden by a quick whole market
    interval: 1m
    input_series:
      - {series: 'comove_stage_seconds_bucket{stage="close_to_screens",le="0.25"}', values: 0+60x20}
      - {series: 'comove_stage_seconds_bucket{stage="close_to_screens",le="+Inf"}', values: 0+60x20}
      - {series: 'comove_stage_seconds_bucket{stage="list_close_to_screens",le="0.25"}', values: 0+50x20}
      - {series: 'comove_stage_seconds_bucket{stage="list_close_to_screens",le="0.5"}', values: 0+60x20}
      - {series: 'comove_stage_seconds_bucket{stage="list_close_to_screens",le="+Inf"}', values: 0+60x20}
    promql_expr_test:
      - expr: count by (stage) (ALERTS{alertname="ComoveSlow",alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{stage="list_close_to_screens"}', value: 1}]
