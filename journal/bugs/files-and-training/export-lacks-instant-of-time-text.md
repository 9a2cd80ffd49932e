# An export lacked the instants of times that are stored as text

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**Symptom.** A stream stored its event time as a string field, and rows were imported with `--time-zone`. `backfill` rejected their export, and with rows from two zones no option restored the times.

**Cause.** The export had only the field's text.

**Fix.** Such an export ends with the column `freshpipe_event_time`, in epoch milliseconds. `backfill` takes the time from it while the file has its [marker](backfill-rejects-export.md).

**Failed attempt.** Writing the milliseconds in place of an ambiguous text changed the field's value, so the rows conflicted with the stored events.

**Cost.** One more column in those exports.

**Test.** `TrainingSetIntegrationTest.exportOfATimeTextWithNoZoneIsImportedWithNoOption`.
