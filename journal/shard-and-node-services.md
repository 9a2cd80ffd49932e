# A shard's state and the node's services

One class had 30 fields, implemented every host interface, and flushed the WAL and the frames. Another held all five queues of a leader's writes.
Several event loops, and reads at an event's offset, would have added to both.

| class | holds |
| --- | --- |
| `NodeServices` | What any thread may use: settings, the heap budget, row memory and the background scheduler. |
| `ShardReplication` | The Raft host: WAL batches, heartbeats and the two steps of a flush. |
| `ShardContext` | The rest of a loop's state. Logs see it as `PartitionHost`, views as `ViewHost`, and index copies as `ServingHost`. |
| `WriteQueue` | Only the wiring of its stages, and their common limit. |

Each split was checked by hashing every peer frame with its instant, in 60 simulator seeds. All hashes were equal before and after.

A second shard still needs: a `WalDevice` that takes batches from several loops, one cluster clock for several `PeerNetwork`s, and a division of
the limits in `ResourceLimits`, `HistoryResources` and `RowStoreManager`. Those three take no lock, so they stayed with the shard.
