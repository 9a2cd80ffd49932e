# Java writes hung on healthy partitions

An independent tester (a model) found all but the second, which showed as timeouts in a rerun of a restore case.

| trigger | cause | fix |
| --- | --- | --- |
| A node is cut off as it campaigns. | The writer took its term as the newest, and ignored the working leader's. | Only a status that names a leader counts. |
| The cluster is restored during a write. | The writer kept a term from before the restore. | It keeps only the last term of each node. |
| The application fills the common pool. | Names were resolved there, so no connection opened. | The client has its own resolver threads. |
| A write to an unknown stream, with no metadata leader. | It waited 110 s for a confirmed catalog, and later calls waited behind it to keep their order. | After two unconfirmed refreshes its event is `UNKNOWN`. |

Letting later calls overtake the last was rejected, since the keys of an unknown stream's event are unknown too.

**Cost.** The caller resends such an event itself.

Tests: `WriteOrderTest` and `FreshpipeClientTest.connectsWhileTheCommonPoolIsBusy`.
