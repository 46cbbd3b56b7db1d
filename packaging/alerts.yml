# Prometheus alert rules for one comove cluster, scraped as the job "comove".
# docs/monitoring.md says what to do about each.
groups:
  - name: comove
    rules:
      - alert: ComoveNoLeader
        expr: absent(comove_leader{role="gateway",site=""} == 1)
        for: 15s
        labels: {severity: page}
        annotations: {summary: "No gateway leads, so no quote is acknowledged."}

      - alert: ComoveSiteNoLeader
        # A site of which nothing answers is remembered for a day.
        expr: >
          count by (site) (last_over_time(comove_leader{site!=""}[1d]))
          unless on (site) comove_leader == 1
        for: 15s
        labels: {severity: page}
        annotations: {summary: "No gateway of site {{ $labels.site }} leads, so its lines' quotes are not acknowledged."}

      - alert: ComoveSiteCutOff
        expr: max by (site) (comove_site_linked) == 0 or min by (site) (comove_site_behind_seconds) > 30
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The prices of site {{ $labels.site }} do not reach the main log."}

      - alert: ComoveScreensStale
        expr: absent(comove_ready{role="publisher"} == 1)
        for: 15s
        labels: {severity: page}
        annotations: {summary: "No publisher has a current result."}

      - alert: ComoveGroupsDisputed
        expr: max(increase(comove_disputed_groups_total[15m])) > 0
        labels: {severity: page}
        annotations: {summary: "The whole graph contradicts a group that screens were shown."}

      - alert: ComoveUnaided
        expr: max(comove_unaided) == 1
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The whole graph is out of reach, so new groups may be missed."}

      - alert: ComoveLateResults
        expr: sum(increase(comove_late_results_total[5m])) > 0
        labels: {severity: ticket}
        annotations: {summary: "Results have reached screens more than two seconds late."}

      - alert: ComoveSlow
        expr: >
          histogram_quantile(0.99, sum by (le, stage)
            (rate(comove_stage_seconds_bucket{stage=~"(list_)?close_to_screens"}[5m])))
            > 0.25 + scalar(max(max_over_time(comove_line_lag_seconds[5m])) or vector(0))
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "In {{ $labels.stage }}, one result in a hundred takes 250 ms longer than the slowest line."}

      - alert: ComoveNodeSlow
        # A cause that comes and goes counts too.
        expr: >-
          avg_over_time(comove_slow[5m]) >= 0.5
          or label_replace(avg_over_time(comove_judge_slow[5m]) >= 0.5, "cause", "lists", "", "")
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} at {{ $labels.instance }} is slow or unsound. Cause: {{ $labels.cause }}."}

      - alert: ComovePacketLoss
        expr: avg_over_time(comove_peer_loss_ratio[5m]) >= 0.01
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "Packets are lost between {{ $labels.node }} and {{ $labels.peer }}."}

      - alert: ComoveNodeDown
        expr: up{job="comove"} == 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer."}

      - alert: ComoveGatewayNotReady
        expr: comove_ready{role="gateway"} == 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.node }} is not a working replica of the log."}

      - alert: ComoveNodeRestarting
        expr: changes(comove_start_time_seconds[15m]) > 3
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} keeps restarting."}

      - alert: ComoveLeaderFlapping
        expr: sum by (site) (increase(comove_leaderships_total[15m])) > 5
        labels: {severity: ticket}
        annotations: {summary: "The log keeps changing leader."}

      - alert: ComoveDiskFilling
        expr: >
          predict_linear(comove_disk_free_bytes{role="gateway"}[30m], 6 * 3600) < 0
          or comove_disk_free_bytes{role="gateway"} < 2e9
        for: 10m
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.node }} is nearly full, or will be in six hours."}

      - alert: ComoveLogLostEntries
        expr: comove_log_lost_entries > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.node }} has found that confirmed entries are lost, and `comove status` says how."}

      - alert: ComoveLogDamaged
        expr: comove_log_damaged_files > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "Part of the log on {{ $labels.node }} is damaged, and no gateway has repaired it."}

      - alert: ComoveArchiveBehind
        expr: min by (site) (comove_archive_age_seconds) > 600
        labels: {severity: page}
        annotations: {summary: "The archive is over ten minutes behind. The gateways keep what it lacks, so their disks are filling."}

      - alert: ComoveArchiveFailing
        expr: comove_archive_failing > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} cannot use the archive, or it is damaged, and `comove status` says why."}

      - alert: ComoveInstrumentsLeftOut
        expr: max(comove_instruments_left_out{site=""}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} instruments have no edges, because the correlators are full."}

      - alert: ComoveCertificateExpiring
        expr: min(comove_certificate_expiry_time_seconds) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The cluster's certificate expires within 30 days."}

      - alert: ComoveCertificateAboutToExpire
        expr: min(comove_certificate_expiry_time_seconds) - time() < 3 * 86400
        labels: {severity: page}
        annotations: {summary: "Within three days, no node or client will be able to connect."}

      - alert: ComoveLineMissing
        expr: comove_missing_lines > 0 and on (node) comove_leader == 1
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Versions are being sealed without a feed line."}

      - alert: ComoveNoQuotes
        expr: comove_no_quotes{site=""} == 1 and on (node) comove_leader == 1
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Producers are running, but no line sends a usable quote."}

      - alert: ComoveLineSilent
        expr: comove_line_silent{site=""} == 1 unless on (node) comove_no_quotes == 1
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Line {{ $labels.line }} is running, but sends no usable quote."}

      - alert: ComoveLineBehind
        expr: comove_line_lag_seconds{site=""} > 1.5
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "Line {{ $labels.line }} is {{ $value }} s behind the clock."}

      - alert: ComoveLineClockWrong
        expr: abs(comove_line_clock_error_seconds) >= 0.25
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "The clock of line {{ $labels.line }} is wrong by {{ $value }} s."}

      - alert: ComoveLateQuotes
        # A line's counter appears when the line does, and may have counted before it is scraped.
        expr: >
          sum by (line) (increase(comove_line_late_quotes_total{site=""}[5m])) > 0
          or (max by (line) (comove_line_late_quotes_total) > 0
            unless on (line) comove_line_late_quotes_total offset 5m)
        labels: {severity: ticket}
        annotations: {summary: "Quotes of line {{ $labels.line }} have come after their window was sealed."}

      - alert: ComoveQuotesRefused
        expr: sum(increase(comove_refused_quotes_total[5m])) > 0
        labels: {severity: ticket}
        annotations: {summary: "Quotes are being refused; a producer's clock or unit of time may be wrong."}

      - alert: ComoveNoSearchers
        expr: max(comove_searchers_heard{role="judge"}) == 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "No searcher reports in time."}
