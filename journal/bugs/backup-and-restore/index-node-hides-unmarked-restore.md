# An index node hid an unmarked restore

[One history id](../../history-id.md) has since replaced the mechanism described here.

**Found by** an independent tester (a model), on separate processes.

**Symptom.** The replica nodes started from a backup without `restore`, and the index nodes kept their disks. A session moved
backward as `FRESH`.

**Cause.** Before the election, the restored nodes fetched the index nodes' discarded metadata. The version gap then started above
the session's sequence.

**Fix.** At feature level 2, an index node supplies no metadata to a member of the metadata group, or to a replica node that has
not yet synchronized with a leader. The gap then covers its version, and it is refused until its `data_dir` is emptied.

**Cost.** `recover` no longer gains metadata that only an index node has.

**Open.** A replica node that keeps its disk still supplies discarded metadata, as does an index node that joined after the backup.
Refusing those would also cut off a node with an old disk, and `recover`, from committed metadata.

A voter has the same state and receives the same messages in both cases, so no rule separates them.

Sessions no longer depend on that: [source time gaps](unmarked-restore-moves-session-backward.md#second-fix-source-time-gaps) refuse them in each partition
that lost events, whichever metadata survives. The surviving metadata still hides the restore from a session that those gaps miss.

**Attempt.** Letting a member of the metadata group fetch only from the group's hosts made the expected failure pass. It was not kept. By
reasoning, `recover` on a lagging voter would then discard committed commands, and its gap would exclude every node that has them. Version gaps would
also still miss the restore on restored nodes outside the group, or whenever one voter keeps its disk.

**Test.** `PartialRestoreTest`, `UnmarkedRestoreTest#sessionIsRefusedIfTheMetadataGroupKeepsItsDisks`; `scripts/mutate metadata-of-index-nodes`.
