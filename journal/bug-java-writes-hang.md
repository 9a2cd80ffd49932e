# Java writes hung on healthy partitions

Found by an independent tester (a model).

| trigger | cause | fix |
| --- | --- | --- |
| A node is cut off as it campaigns. | The writer took its term as the newest, and ignored the working leader's. | Only a status that names a leader counts. |
| The application fills the common pool. | Names were resolved there, so no connection opened. | The client has its own resolver threads. |
| A write to an unknown stream, with no metadata leader. | It waited 110 s for a confirmed catalog, and later calls waited behind it to keep their order. | After two unconfirmed refreshes its event is `UNKNOWN`. |

Letting later calls overtake the last was rejected, since the keys of an unknown stream's event are unknown too.

**Cost.** The caller resends such an event itself.

Tests: `WriteOrderTest` and `FreshpipeClientTest.connectsWhileTheCommonPoolIsBusy`.
