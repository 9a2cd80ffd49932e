# An emptied node adopted the metadata of a wrongly formatted peer

**Found by** an independent tester (a model), on separate processes.

**Symptom.** Node 2 was formatted again with 4 partitions instead of 8, and was refused. Node 3 was emptied, heard from node 2 first, and
ran with 4. Half of its `FRESH` answers were wrong.

**Cause.** A node with no metadata installed the first snapshot, and then applied the real cluster's deltas to it. Only founding nodes
compared their settings. The same mistake let it adopt the epoch of a node that had missed a restore.

**Fix.** `FirstMetadataRule` adopts a snapshot if its sender is in contact with a metadata leader, if a second node supports it, or if
every node of its metadata group that it lists as up has been heard. A higher epoch on any peer rules it out. The hello also carries the
partition count.

Requiring a leader alone would deadlock: the emptied node's report may be what the election waits for.

**Cost.** Without a metadata leader, an emptied node that reaches only one peer may wait for a second.

**Tests.** The two `emptiedNode` tests of `ForeignDataSimulationTest`.
