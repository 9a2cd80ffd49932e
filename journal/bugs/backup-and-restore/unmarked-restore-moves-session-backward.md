# A restore without the `restore` command moved sessions backward

[One history id](../../history-id.md) has since replaced the mechanism described here.

**Found by** a review, and listed in the manual as a limit. An independent tester (a model) then showed it on separate processes.

**Symptom.** All nodes started from a cold backup, unmarked. Once new events reached a session's offset, it got a `FRESH` answer without
events that it had seen.

**Cause.** A session held only offsets, and the nodes cannot tell such a start from a restart.

## First fix: version gaps

They need not tell. After a restart, the metadata leader raises the metadata sequence to the current time in seconds, and records
the skipped range as a `VersionGap`. A backup is cold, so the cluster restarts after it, and its sessions then observe a later sequence.
A cluster that starts from the backup skips that sequence. So a session, write or peer with a version in a gap is from a discarded
history, and is refused as after a marked restore. A plain restart skips only versions that never existed.

The token carries the sequence as the offset of a partition that cannot exist, so earlier releases still parse it.

**Cost.** One more metadata change when a restarted node first leads the metadata group. After it, a read has 6 or 7 more bytes and a
token 12 to 14 more characters. It needs feature level 2.

**Before the gap.** A gap needs a metadata leader, while reads go on without one. So until a leader's heartbeat confirms that the gaps are
complete, a started node refuses a session whose sequence is above its own. After a plain restart it has that sequence, or fetches it from a peer.
After a restore nobody has it. The refusal is `UNAVAILABLE`, and becomes `CLUSTER_RESTORED` with the gap.

Version gaps cannot reveal three cases. The newest 256 are kept, and by reading, they also miss sequences that are ahead of the clock.

| case | why |
| --- | --- |
| Feature level 1. | The previous release ignores a delta's skipped count, so its versions would differ from its peers'. |
| No metadata leader ran between the backup and the session's last use. | The session has the backup's sequence, like one that has read as many events after the restore. |
| [Some replica nodes keep their disks](index-node-hides-unmarked-restore.md). | The later metadata survives, so no version is discarded. |

## Second fix: source time gaps

This covers those three cases, within the limits under "Open". It needs no metadata, feature level or new log entry.

A partition's source times never decrease. So no committed entry has a time strictly between those of two consecutive entries.
Each answer and acknowledgment gives the session the source time of a committed entry. The first entry after a restore starts a new term,
and the range before it contains the time of every discarded entry. Each replica keeps such ranges, and refuses a read whose time is in one.

**No valid session is refused.** Its time is that of an entry in the log, and a gap has no such time. That holds for any clocks, and for an incomplete list
of gaps. A wrong clock can only hide a restore. The simulator fails on `CLUSTER_RESTORED` unless its scenario has discarded committed entries.
Of 40 runs that damage all WALs, 5 lost acknowledged writes, and 5 refused a session.

A source time beside each offset had been rejected for these reasons:

| objection | solution |
| --- | --- |
| It needs the source time of any old offset. | The time is compared with gaps, not with its offset. The newest 64 gaps of at least 1 s at a change of term are in the log's snapshot. The pair also need not match, so the previous release can raise an offset and pass the old time on. |
| Index nodes have no log. | A feed sends the gaps when they change. |
| The session's own next write hides the restore. | A write names its sessions' lowest time, and the acknowledgment has the gaps after it. |
| It halves a token's capacity. | Times take only the space that offsets leave. |

**Also found**, by a review. If a write detected an unmarked restore, its token lost that fact, since only a restore epoch selected the token version
that has the flag. The next read was `FRESH`. The flag now selects that version too.

An independent tester (a model) then showed that a session which had been reset read `FRESH` without its discarded write, until the partition had a new event.
Its token omits a write's offset and relies on `latest`, and no gap has an end before that event. A `latest` read now also waits for the session's source time.

**Cost.** 8 bytes in each read, write and response. 12 characters of a token for each partition, up to its limit. At most 773 bytes in a log snapshot.

**On separate processes**, all three cases gave `CLUSTER_RESTORED` once, also after the session's own write. Level 1 ran with and without index nodes.
There, a token also passed through a node of c74e9a4 and survived a plain restart.

**Considered, not built.** One time for the whole session. A partition that was idle during a plain restart has a gap that contains the times of
other partitions, so the check would need the offset too. And one answer from after the restore, such as from an intact partition, would raise the time past the gap.

## Open

Each of these matters only in the three cases that version gaps miss. `restore` has none of these limits.

| case | state |
| --- | --- |
| A token omits the partition's time. That starts at about 100 partitions; a `Session` object has no limit. | The second fix fails here, as `fullTokenIsRefusedAtFeatureLevel1` shows. For a partial restore, no exact rule exists at every cluster size; see below. A denser encoding could raise the limit. For the other two cases, impossibility is not proven. |
| The answering or acknowledging node runs c74e9a4, or the replica's snapshot is from it. | That release sends no time, checks none and drops the gaps. |
| 64 later gaps have evicted the restore's. | The list is bounded, and a session's age is not. |
| By reading: the restored clocks are behind the discarded entries, or one call is pending throughout the restore. | The session's time is then outside the gap, or a later one has replaced it. |

A Java client of c74e9a4 holds only offsets, and detects no unmarked restore.

**No bounded token is exact.** A token has at most 12,282 bits. Take more partitions than that, each with a different set of three nodes, which 43 nodes
allow. After a backup, each gets one event. For each subset of the partitions, a session reads that subset. There are more subsets than tokens, so
two sessions share a token, and only one of them has read some partition P. Restore only P's nodes, and write one event to P. The other partitions
keep a later replica, and lose nothing. One session has lost an event and the other has not, but their requests are equal.

**Tests.** `UnmarkedRestoreTest`; `scripts/mutate version-gaps session-before-gap source-time-gaps`.
