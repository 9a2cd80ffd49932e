# The import of an edited export kept the old event time

**Found by** an independent tester (a model), as a regression from 0.3.0. pyarrow changed the string time of a Parquet export, and the import still took `freshpipe_event_time`.

**Cause.** The import trusted that column in any file with the export's marker, and pyarrow keeps the marker.

**Fix.** The export leaves the column null where the text gives the same time. Other text needed `--time-zone` or `--time-format` in 0.3.0, and either option now makes the import read the text.

**Rejected.** Preferring any text with an offset would count an exported resend twice, since only the column has its first attempt's time.

**Limit.** With neither option, an edit of other text does not change the event time. The manual says so.

**Test.** `TrainingSetIntegrationTest#editedTimeTextOfAnExportIsImported`.
