# A backup lacked the invalid records of release 0.2.0

**Found by** an independent tester (a model).

**Symptom.** After an upgrade and a restore, `rejected` no longer listed the invalid Kafka records that 0.2.0 had acknowledged.

**Cause.** They stay in the metadata group's snapshot, of which a backup had only the metadata and the topics' positions.

**Fix.** `InvalidRecordCopier` reads them through that group's log. A backup, and the continuous upload, each keep a copy under `invalid_records/`, from which `restore` builds the first snapshot. A backup without its copy is `DAMAGED`.

**Cost.** One metadata log entry for each stream in a backup, and up to 16 MiB for a cluster that still has such records.

**Tests.** `OnlineBackupTest#restoreHasTheInvalidRecordsOfEarlierReleases`.
