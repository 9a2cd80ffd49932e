# Two copies of running disks lost events with no report

**Found by** a review, and reproduced by an independent tester (a model). Two replicas returned to snapshots of their running disks, and the third had stopped earlier.
A session read 10 events and later 5, both as `FRESH`, and nothing reported a loss.

**Cause.** To the nodes, that [equals a power loss](restored-majority-moves-session-backward.md#copies-of-running-disks). The proof there stands, so the loss cannot be prevented.
But a session and the object store can have evidence, and nothing compared it with the log.

**Fix.** With each start after a full stop, the metadata records the log's last offset. Any higher offset from an earlier history id proves a loss, and `ObservedOffsetCheck` reports it.
It is then logged, and every session is refused once.

| evidence | how it arrives |
| --- | --- |
| A session | When it enters a new history id, it sends its offsets to one node, and its reads wait for the answer. A node keeps those whose start is not recorded yet. |
| The object store | The node that added the id reads the index of each writer's last tail. |

Neither tokens nor reads change. An identity of each log in the token would have needed a new token version, and halved its partitions.

**Not covered.** A new session is answered without the lost events until some evidence arrives. A token has none for the partitions that it omits,
and only the last start is kept, so evidence can miss a loss from before two full stops.

**Cost.** One round trip for each session after a full stop, and about 30 bytes a partition in the metadata, from feature level 4. A forged token can have all sessions refused once for each full stop.

**Tests.** `RunningDiskCopyTest`. Its `newSessionMissesNoEventAfterTwoCopies` is expected to fail.

Checked by a review (a model): the proof holds, since every witness can be silent in both runs. The gap after two full stops is a limit of the fix, and not of the proof.
