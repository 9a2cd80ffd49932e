# Each case has a series that must fire and one that must not. Run: promtool test rules alerts-test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="freshpipe",instance="a"}', values: 0x30}
      - {series: 'up{job="freshpipe",instance="b"}', values: 1x30}
      - {series: 'up{job="other",instance="c"}', values: 0x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: FreshpipeNodeDown
        exp_alerts:
          - exp_labels: {severity: warning, job: freshpipe, instance: a}
            exp_annotations: {summary: "a cannot be scraped."}

  - interval: 1m
    input_series:
      - {series: 'freshpipe_watermark_age_seconds{instance="a",stage="index"}', values: 1.5x30}
      - {series: 'freshpipe_watermark_age_seconds{instance="b",stage="index"}', values: 0.9x24 3}
    alert_rule_test:
      - eval_time: 25m
        alertname: FreshpipeWatermarkOverBudget
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, stage: index}
            exp_annotations: {summary: "A replica on a is over 1 s old, so its bounds can exceed the 2 s budget."}

  - interval: 1m
    input_series:
      - {series: 'freshpipe_source_over_budget{instance="a",stream="s",source="east"}', values: 1x30}
      - {series: 'freshpipe_source_over_budget{instance="a",stream="s",source="west"}', values: 1x30}
      - {series: 'freshpipe_source_over_budget{instance="b",stream="s",source="west"}', values: 0x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: FreshpipeSourceBehind
        exp_alerts:
          - exp_labels: {severity: critical, stream: s, source: east}
            exp_annotations: {summary: "Source s/east makes its stream's views stale."}

  - interval: 1m
    input_series:
      - {series: 'freshpipe_http_events_total{stream="s",status="UNKNOWN"}', values: 0+5x30}
      - {series: 'freshpipe_http_events_total{stream="t",status="UNKNOWN"}', values: 7x30}
      - {series: 'freshpipe_http_events_total{stream="t",status="ACCEPTED"}', values: 0+5x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: FreshpipeWritesUnacknowledged
        exp_alerts:
          - exp_labels: {severity: critical, stream: s}
            exp_annotations: {summary: "HTTP writes to s end as UNKNOWN."}

  - interval: 1m
    input_series:
      - {series: 'freshpipe_blocked_replicas{instance="a"}', values: 1x30}
      - {series: 'freshpipe_blocked_replicas{instance="b"}', values: 0x20 5x9}
    alert_rule_test:
      - eval_time: 25m
        alertname: FreshpipeReplicasBlocked
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Replicas on a do not serve reads."}

  - interval: 1m
    input_series:
      - {series: 'freshpipe_replay_permit_workers{instance="a"}', values: 0x30}
      - {series: 'freshpipe_replay_permit_workers{instance="b"}', values: 0x19 1 0x9}
    alert_rule_test:
      - eval_time: 25m
        alertname: FreshpipeNoReplayPermits
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Live traffic leaves a no slack for replays."}

  - interval: 1m
    input_series:
      - {series: 'freshpipe_replay_done_records{view="v",version="1"}', values: 9x30}
      - {series: 'freshpipe_replay_done_records{view="v",version="2"}', values: 9x30}
      - {series: 'freshpipe_replay_done_records{view="v",version="3"}', values: 0+9x30}
      - {series: 'freshpipe_view_state{view="v",version="1",state="PAUSED"}', values: 1x30}
      - {series: 'freshpipe_view_state{view="v",version="2",state="REPLAYING"}', values: 1x30}
      - {series: 'freshpipe_view_state{view="v",version="3",state="REPLAYING"}', values: 1x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: FreshpipeReplayStalled
        exp_alerts:
          - exp_labels: {severity: warning, view: v, version: "2"}
            exp_annotations: {summary: "The replay of v version 2 makes no progress."}

  - interval: 1m
    input_series:
      - {series: 'freshpipe_view_state{view="v",version="1",state="READY"}', values: 1x30}
      - {series: 'freshpipe_view_state{view="v",version="2",state="FAILED"}', values: 1x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: FreshpipeViewFailed
        exp_alerts:
          - exp_labels: {severity: warning, view: v, version: "2"}
            exp_annotations: {summary: "v version 2 has failed."}

  - interval: 1m
    input_series:
      - {series: 'freshpipe_stream_records_total{stream="s"}', values: 0+10x30}
      - {series: 'freshpipe_stream_records_total{stream="t"}', values: 0+100x30}
      - {series: 'freshpipe_stream_ingest_delay_seconds_total{stream="s"}', values: 0+900x30}
      - {series: 'freshpipe_stream_ingest_delay_seconds_total{stream="t"}', values: 0+900x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: FreshpipeIngestDelayed
        exp_alerts:
          - exp_labels: {severity: warning, stream: s}
            exp_annotations: {summary: "Events of s arrive over a minute after their event_time on average."}

  - interval: 1m
    input_series:
      - {series: 'freshpipe_stream_last_event_age_seconds{instance="a",stream="s"}', values: 0+60x30}
      - {series: 'freshpipe_stream_last_event_age_seconds{instance="a",stream="t"}', values: 0+60x30}
      - {series: 'freshpipe_stream_last_event_age_seconds{instance="b",stream="t"}', values: 1x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: FreshpipeStreamSilent
        exp_alerts:
          - exp_labels: {severity: warning, stream: s}
            exp_annotations: {summary: "Stream s has had no live event for over 5 minutes."}

  - interval: 1m
    input_series:
      - {series: 'freshpipe_hottest_key_ratio{instance="a"}', values: 0.7x30}
      - {series: 'freshpipe_hottest_key_ratio{instance="b"}', values: 1x30}
      - {series: 'freshpipe_hottest_key_records_per_second{instance="a"}', values: 9000x30}
      - {series: 'freshpipe_hottest_key_records_per_second{instance="b"}', values: 3x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: FreshpipeHotKey
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "One key has most of the writes that a leads."}

  - interval: 1m
    input_series:
      - {series: 'freshpipe_row_memory_bytes{instance="a"}', values: 90x30}
      - {series: 'freshpipe_row_memory_bytes{instance="b"}', values: 90x30}
      - {series: 'freshpipe_row_loads_total{instance="a"}', values: 0+6000x30}
      - {series: 'freshpipe_row_loads_total{instance="b"}', values: 0+6x30}
      - {series: 'freshpipe_row_memory_limit_bytes{instance="a"}', values: 100x30}
      - {series: 'freshpipe_row_memory_limit_bytes{instance="b"}', values: 100x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: FreshpipeRowMemoryHigh
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a reads rows from disk, since they exceed its memory_limit."}

  - interval: 1m
    input_series:
      - {series: 'freshpipe_disk_free_bytes{instance="a"}', values: 5000000000x30}
      - {series: 'freshpipe_disk_free_bytes{instance="b"}', values: 5000000000x30}
      - {series: 'freshpipe_history_bytes{instance="a"}', values: 90000000000x30}
      - {series: 'freshpipe_history_bytes{instance="b"}', values: 1000x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: FreshpipeDiskLow
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a has little free disk space."}

  - interval: 1m
    input_series:
      - {series: 'freshpipe_clock_error_seconds{instance="a"}', values: -3x30}
      - {series: 'freshpipe_clock_error_seconds{instance="b"}', values: 0.01x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: FreshpipeClockError
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The clock of a is over 500 ms from cluster time."}

  - interval: 1m
    input_series:
      - {series: 'freshpipe_certificate_remaining_seconds{instance="a"}', values: 2000000x30}
      - {series: 'freshpipe_certificate_remaining_seconds{instance="b"}', values: 3000000x30}
      - {series: 'freshpipe_tokens_reload_failed{instance="a"}', values: 1x30}
      - {series: 'freshpipe_tokens_reload_failed{instance="b"}', values: 0x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: FreshpipeCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The certificate of a expires within 30 days."}
      - eval_time: 25m
        alertname: FreshpipeTokensNotReloaded
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a cannot load its tokens file, and ignores new revocations."}

  - interval: 1m
    input_series:
      - {series: 'freshpipe_rejected_records{stream="s"}', values: 3x30}
      - {series: 'freshpipe_rejected_records{stream="t"}', values: 0x30}
      - {series: 'freshpipe_kafka_failed_batches_total{error="INVALID_RECORD"}', values: 0x20 1x9}
      - {series: 'freshpipe_kafka_failed_batches_total{error="NOT_ENOUGH_REPLICAS"}', values: 0+1x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: FreshpipeRecordsRejected
        exp_alerts:
          - exp_labels: {severity: warning, stream: s}
            exp_annotations: {summary: "Stream s has 3 invalid Kafka records."}
      - eval_time: 25m
        alertname: FreshpipeKafkaBatchesFailed
        exp_alerts:
          - exp_labels: {severity: critical, error: INVALID_RECORD}
            exp_annotations: {summary: "Kafka batches fail with INVALID_RECORD, which producers may not retry."}

  - interval: 1m
    input_series:
      - {series: 'freshpipe_producer_blocked_seconds{protocol="kafka"}', values: 5x30}
      - {series: 'freshpipe_producer_blocked_seconds{protocol="java"}', values: 0x24 3}
      - {series: 'freshpipe_stream_conflicts_total{stream="s"}', values: 0+1x30}
      - {series: 'freshpipe_stream_conflicts_total{stream="t"}', values: 4x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: FreshpipeProducerBlocked
        exp_alerts:
          - exp_labels: {severity: critical, protocol: kafka}
            exp_annotations: {summary: "Writes through the kafka interface fail or wait."}
      - eval_time: 25m
        alertname: FreshpipeDuplicatesConflict
        exp_alerts:
          - exp_labels: {severity: warning, stream: s}
            exp_annotations: {summary: "Events of s reuse an id with other fields, and are discarded."}

  - interval: 1m
    input_series:
      - {series: 'freshpipe_history_missing_offsets{instance="a"}', values: NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN}
      - {series: 'freshpipe_history_missing_offsets{instance="b"}', values: 0x30}
    alert_rule_test:
      - eval_time: 11m
        alertname: FreshpipeNodeNotReady
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a has not been ready since its start."}

  - interval: 1m
    input_series:
      - {series: 'freshpipe_http_reads_total{job="a",status="REFUSED"}', values: 0+60x30}
      - {series: 'freshpipe_http_reads_total{job="b",status="REFUSED"}', values: 0x23 9x6}
    alert_rule_test:
      - eval_time: 25m
        alertname: FreshpipeReadsRefused
        exp_alerts:
          - exp_labels: {severity: critical, job: a}
            exp_annotations: {summary: "HTTP reads are refused."}

  - interval: 1m
    input_series:
      - {series: 'freshpipe_object_store_failure_seconds{instance="a"}', values: 0+60x30}
      - {series: 'freshpipe_object_store_damaged_objects{instance="a"}', values: 1x30}
      - {series: 'freshpipe_object_store_damaged_objects{instance="b"}', values: 0x23 1x6}
    alert_rule_test:
      - eval_time: 25m
        alertname: FreshpipeObjectStoreFailing
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a cannot upload to the object store."}
      - eval_time: 25m
        alertname: FreshpipeObjectsDamaged
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "Stored history is missing or corrupt; see the log of a."}
