# `restore` accepted a directory in which `cp -u` had restored nothing

**Found by** a review of [the check for merged copies](restore-accepts-merged-copies.md). A test of the command reproduces it.

**Symptom.** `cp -u` or `rsync -u` of a cold copy over a node's `data_dir` keeps every later file. `restore` marked it, and the cluster served the events that the restore was to discard.

**Cause.** By names and contents, that directory equals [a later backup over an earlier one](repeated-backup-is-refused.md), which is valid.

**Fix.** The two differ in whether `open-history` is the node's own file or a copy. Each start writes that file's inode number and change time, which no copy preserves, into its marker.
`restore` refuses an earlier marker beside the original list. It also refuses an earlier marker without the last one, which `rsync -u --delete` leaves.
A disk snapshot keeps its inodes, but has one marker.

**Cost.** One more sync at each start.

**Limits.** The first check needs a start of this release since the backup, and misses the copy after a recursive `chown` or `chmod`. A directory into which nothing was copied equals a disk snapshot.

**Test.** `MergedBackupTest`; `scripts/mutate copy-skipped-newer-files`.
