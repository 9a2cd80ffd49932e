# A directory that cannot be opened keeps its node out of service

**Found by** an independent tester (a model), with a link to itself in place of `bases` or `history`. The node exits, or stays unready.

**Cause.** `DiskFileStore.listFiles` handles the errors of a directory's files, but not its own.

**Open.** Listing it as empty would not help, since no file could be written there. Replacing it needs a rename or deletion, which works for
the link but needs the inode that is damaged. After a transient error, that would also discard a partition's intact history. So the runbook has
the operator repair the file system, or empty `data_dir`.

**Test.** `DamagedInodeTest#damagedDirectoryCanBeListed`, which is expected to fail.
