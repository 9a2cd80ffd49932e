# A restore without the `restore` command moved sessions backward

**Found by** a review, and listed in the manual as a limit. An independent tester (a model) then showed it on separate processes.

**Symptom.** All nodes started from a cold backup, unmarked. Once new events reached a session's offset, it got a `FRESH` answer without
events that it had seen.

**Cause.** A session held only offsets, and the nodes cannot tell such a start from a restart.

**Fix.** They need not tell. After a restart, the metadata leader raises the metadata sequence to the current time in seconds, and records
the skipped range as a `VersionGap`. A backup is cold, so the cluster restarts after it, and its sessions then observe a later sequence.
A cluster that starts from the backup skips that sequence. So a session, write or peer with a version in a gap is from a discarded
history, and is refused as after a marked restore. A plain restart skips only versions that never existed.

The token carries the sequence as the offset of a partition that cannot exist, so earlier releases still parse it.

**Rejected.** A source time beside each offset. It halves a token's capacity, needs the source time of any old offset, also on index nodes,
and the session's own next write hides the restore.

**Cost.** One more metadata change when a restarted node first leads the metadata group. After it, a read has 6 or 7 more bytes and a
token 12 to 14 more characters. It needs feature level 2.

**Before the gap.** A gap needs a metadata leader, while reads go on without one. So until a leader's heartbeat confirms that the gaps are
complete, a started node refuses a session whose sequence is above its own. After a plain restart it has that sequence, or fetches it from a peer.
After a restore nobody has it. The refusal is `UNAVAILABLE`, and becomes `CLUSTER_RESTORED` with the gap.

## Open

| case | why no gap can reveal it |
| --- | --- |
| Feature level 1. | The previous release ignores a delta's skipped count, so its versions would differ from its peers'. |
| No metadata leader ran between the backup and the session's last use. | The session has the backup's sequence. Its token equals that of a session which has read as many events after the restore, so a node must refuse both or neither. Refusing both would stop all session reads after a restart without a metadata leader. |
| [Some replica nodes keep their disks](bug-index-node-hides-unmarked-restore.md). | The later metadata survives, so no version is discarded. |

All three need evidence for each partition in the token, which is the rejected design above; it was not built. The newest 256 gaps are kept.
By reading, a gap also misses sequences that are ahead of the clock, as after a long drain with several changes a second.
`restore` has none of these limits.

**Tests.** `UnmarkedRestoreTest`; `scripts/mutate version-gaps session-before-gap`.
