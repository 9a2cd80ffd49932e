# `restore` refused a backup that was written over the previous one

**Found by** two independent testers (models). It is a regression of [the check for merged copies](restore-accepts-merged-copies.md).

**Symptom.** After two backups into one directory with the documented `cp -a`, `restore` said to empty `data_dir` and copy the backup again.
That changed nothing.

**Cause.** The backup itself had two `opened-*` markers. Their number does not show which copy was written last.

**Fix.** Each start also appends its marker's name to `open-history`. A copy replaces that file, so it lists exactly the ancestors of the
last copy. `restore` refuses only a marker that is not listed. Its error names the file, both possible causes, and a remedy for each.

**Safety.** An ancestor adds only files that the node has since deleted. `wal/start` excludes the released WAL files. A rewritten segment has
a higher sequence than its inputs, and the base with the highest offset wins. A crash before each deletion leaves the same files.

**Rejected.**
- Undoing the check: a backup over later data would keep events that the restore must discard.
- A counter in the name: after a restore it passes the counters of the discarded history.
- Only a new error and manual: existing backup jobs would still produce refused backups.

**Cost.** 44 bytes and one more sync at each start. The previous release writes neither file, so its backups are accepted unchecked.

**Test.** `MergedBackupTest`; `scripts/mutate backup-over-earlier-backup merged-backup`.
