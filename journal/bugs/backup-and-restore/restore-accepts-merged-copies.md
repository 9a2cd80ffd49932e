# `restore` accepted a backup that was copied over later data

**Found by** an independent tester (a model), by reading. A test of the command reproduces it.

**Symptom.** If the metadata had not changed since the backup, `restore` marked a directory that still had later WAL files and segments.

**Cause.** Only the name of the metadata's version marker revealed later files.

**Fix.** Each opening of a data directory replaces an empty file with a random name. Merged copies have two, and `restore` refuses those.
That [refused valid backups too](repeated-backup-is-refused.md), so it now also compares the names with a list.

**Cost.** Two directory syncs at each start. A backup from the previous release has no such file, so only its metadata version is compared.

A copy with `cp -u` needs [another check](restore-accepts-skipped-copy.md).

**Test.** `MergedBackupTest`; `scripts/mutate merged-backup`.
