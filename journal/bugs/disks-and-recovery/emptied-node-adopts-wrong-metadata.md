# An emptied node adopted the metadata of a wrongly formatted peer

**Found by** an independent tester (a model), on separate processes.

**Symptom.** Node 2 was formatted again with 4 partitions instead of 8, and was refused. Node 3 was emptied, heard from node 2 first, and
ran with 4. Half of its `FRESH` answers were wrong.

**Cause.** A node with no metadata installed the first snapshot, and then applied the real cluster's deltas to it. Only founding nodes
compared their settings. The same mistake let it adopt the epoch of a node that had missed a restore.

**Fix.** `FirstMetadataRule` adopts a snapshot if its sender is in contact with a metadata leader, if a second node supports it, or if
every voter of the metadata group that it lists as up has been heard. A higher epoch on any peer rules it out. The hello also carries the
partition count.

Requiring a leader alone would deadlock: the emptied node's report may be what the election waits for. The first version waited for
all hosts of the metadata group. `RESTART_BESIDE_DEAD_NODE` then stalled in 16 of 100 seeds, because a stopped node leaves the voters before
the metadata lists it as down. The snapshot now names the voters, and `recover --trust-disk` ends any remaining wait.

**Cost.** Without a metadata leader, an emptied node that reaches only one peer may wait for a second.

**Tests.** The tests of emptied nodes of `ForeignDataSimulationTest`.
