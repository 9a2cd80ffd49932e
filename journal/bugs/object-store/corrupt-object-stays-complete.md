# A backup with a corrupt object stayed `COMPLETE`

**Found by** an independent tester (a model).

**Symptom.** Only `backup verify` found an object with the right size and other bytes. Corrupt metadata of `latest` was never replaced. A review added that a backup without its `tail_pins` object was not listed, and that `backup delete` could race a `create`.

**Cause.** Nothing read an object that no replay needed, and the list took its ids from `tail_pins/` alone.

**Fix.** `ObjectScrubber` makes each leader compare the checksums of its manifest's and the backups' segments, and of the backups' tails, once in a period. A hash of the key selects the time, so nothing is stored. A shard's check of the metadata reads the object. The list includes `backups/`, and `create` ends with a check of its pins.

**Cost.** The store is read once a week, or once in four times `local_history`. Corruption shows only after that read, since a listing cannot reveal it. The tails that only `latest` needs are not read.

**Why a listing cannot show it.** Corruption that keeps the size changes nothing in a listing: a directory has no checksums, and S3 reports those from the upload. So only a read of every byte tells it from an intact backup, and the byte can change just after that read. `backup verify` is that read.
So no rule shows all corruption at once. Making `backup list` do that read would narrow the gap only by taking as long as a download of every backup, and a restore compares the checksums anyway, so it never serves a corrupt byte.

**Tests.** `StoredDataLimitsTest#backupWithACorruptSegmentIsListedAsDamagedAtOnce` is expected to fail. `BackupRepairTest#leaderFindsACorruptObjectThatNoReplicaReads`, `#corruptMetadataIsUploadedAgain`, `#backupWithoutItsTailPinsIsListedAsDamaged` and `#backupFailsIfItIsDeletedMeanwhile`.

A review (a model) found that the proof holds: only a read shows such corruption, and no read shows a later one.
