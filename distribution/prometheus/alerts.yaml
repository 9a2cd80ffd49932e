# Alert rules for freshpipe nodes that are scraped as job "freshpipe". See docs/monitoring.md.
groups:
  - name: freshpipe
    rules:
      - alert: FreshpipeNodeDown
        expr: up{job="freshpipe"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."

      # Only NaN differs from itself.
      - alert: FreshpipeNodeNotReady
        expr: freshpipe_history_missing_offsets != freshpipe_history_missing_offsets
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not been ready since its start."

      - alert: FreshpipeReadsRefused
        expr: sum by (job) (rate(freshpipe_http_reads_total{status="REFUSED"}[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "HTTP reads are refused."

      - alert: FreshpipeWatermarkOverBudget
        expr: freshpipe_watermark_age_seconds{stage="index"} > 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "A replica on {{ $labels.instance }} is over 1 s old, so its bounds can exceed the 2 s budget."

      - alert: FreshpipeSourceBehind
        expr: min by (job, stream, source) (freshpipe_source_over_budget) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Source {{ $labels.stream }}/{{ $labels.source }} makes its stream's views stale."

      - alert: FreshpipeWritesUnacknowledged
        expr: sum by (job, stream) (rate(freshpipe_http_events_total{status="UNKNOWN"}[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "HTTP writes to {{ $labels.stream }} end as UNKNOWN."

      - alert: FreshpipeProducerBlocked
        expr: max by (job, protocol) (freshpipe_producer_blocked_seconds) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Writes through the {{ $labels.protocol }} interface fail or wait."

      - alert: FreshpipeDuplicatesConflict
        expr: sum by (job, stream) (increase(freshpipe_stream_conflicts_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Events of {{ $labels.stream }} reuse an id with other fields, and are discarded."

      - alert: FreshpipeRecordsRejected
        expr: sum by (job, stream) (freshpipe_rejected_records) > 0
        labels: {severity: warning}
        annotations:
          summary: "Stream {{ $labels.stream }} has {{ $value }} invalid Kafka records."

      - alert: FreshpipeKafkaBatchesFailed
        expr: |
          sum by (job, error) (increase(freshpipe_kafka_failed_batches_total{
            error=~"INVALID_RECORD|RECORD_LIST_TOO_LARGE|CORRUPT_MESSAGE"}[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Kafka batches fail with {{ $labels.error }}, which producers may not retry."

      - alert: FreshpipeReplicasBlocked
        expr: freshpipe_blocked_replicas > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Replicas on {{ $labels.instance }} do not serve reads."

      - alert: FreshpipeNoReplayPermits
        expr: max_over_time(freshpipe_replay_permit_workers[5m]) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Live traffic leaves {{ $labels.instance }} no slack for replays."

      - alert: FreshpipeReplayStalled
        expr: |
          sum by (job, view, version) (changes(freshpipe_replay_done_records[10m])) == 0
            and on (job, view, version) freshpipe_view_state{state="REPLAYING"}
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The replay of {{ $labels.view }} version {{ $labels.version }} makes no progress."

      - alert: FreshpipeViewFailed
        expr: max by (job, view, version) (freshpipe_view_state{state="FAILED"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.view }} version {{ $labels.version }} has failed."

      - alert: FreshpipeIngestDelayed
        expr: |
          sum by (job, stream) (rate(freshpipe_stream_ingest_delay_seconds_total[5m]))
            / sum by (job, stream) (rate(freshpipe_stream_records_total[5m])) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Events of {{ $labels.stream }} arrive over a minute after their event_time on average."

      - alert: FreshpipeStreamSilent
        expr: min by (job, stream) (freshpipe_stream_last_event_age_seconds) > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Stream {{ $labels.stream }} has had no live event for over 5 minutes."

      - alert: FreshpipeHotKey
        expr: freshpipe_hottest_key_ratio > 0.5 and freshpipe_hottest_key_records_per_second > 5000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "One key has most of the writes that {{ $labels.instance }} leads."

      - alert: FreshpipeRowMemoryHigh
        expr: freshpipe_row_memory_bytes / freshpipe_row_memory_limit_bytes > 0.75 and rate(freshpipe_row_loads_total[5m]) > 10
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reads rows from disk, since they exceed its memory_limit."

      - alert: FreshpipeDiskLow
        expr: freshpipe_disk_free_bytes < 2 * 2^30 or freshpipe_disk_free_bytes < 0.1 * freshpipe_history_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has little free disk space."

      - alert: FreshpipeObjectStoreFailing
        expr: freshpipe_object_store_failure_seconds > 60
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot upload to the object store."

      - alert: FreshpipeObjectsDamaged
        expr: freshpipe_object_store_damaged_objects > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Stored history is missing or corrupt; see the log of {{ $labels.instance }}."

      - alert: FreshpipeClockError
        expr: abs(freshpipe_clock_error_seconds) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is over 500 ms from cluster time."

      - alert: FreshpipeCertificateExpiring
        expr: freshpipe_certificate_remaining_seconds < 30 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."

      - alert: FreshpipeTokensNotReloaded
        expr: freshpipe_tokens_reload_failed > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot load its tokens file, and ignores new revocations."
