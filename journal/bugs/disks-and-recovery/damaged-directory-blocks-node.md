# A directory that cannot be opened keeps its node out of service

**Found by** an independent tester (a model), with a link to itself in place of `bases` or `history`. The node exits, or stays unready.

**Cause.** `DiskFileStore.listFiles` handles the errors of a directory's files, but not its own.

**Fix.** The node [renames the directory](corrupt-directory-blocks-node.md).

**Test.** `DamagedInodeTest#damagedDirectoryCanBeListed`.
