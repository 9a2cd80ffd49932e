# Only one kind of import knew an export's time column

**Found by** an independent tester (a model). No release has the column.

**Symptom.** A stream with `on_unknown_field: reject` refused an export with [`freshpipe_event_time`](export-lacks-instant-of-time-text.md). `training-set --events` ignored the column, and asked for `--time-zone`.
By reading, a stream whose event time was another string field took the column for that time.

**Cause.** The target stream decided whether the column was read, although the source stream decides whether it is written.

**Fix.** Every import and every file of labels accepts the column. It is the event time if the export's second column is the target's `event_time_field`, and is otherwise ignored.

**Cost.** Release 0.3.0 refuses such an export for a stream that rejects unknown fields.

**Test.** `TrainingSetIntegrationTest.exportOfATimeTextIsReadForOtherStreamsAndAsLabels`.
