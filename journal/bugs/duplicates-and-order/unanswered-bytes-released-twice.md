# The Java client released a batch's bytes twice

Found by an independent tester (a model).

After 60 MB of writes, a client sent all of a 50 MB burst to paused nodes, although its limit is 8 MiB for each. The change that added
forwarding released the bytes in the direct attempt's handler, and left the old release in `PartitionWriter.onResponse`. So each
answered byte raised the limit.

Only the direct attempt releases them now. That alone would stall forwarding: attempts that wait for a connection to the leader fill its
queue, and only that queue formed batches. So forwarding forms a batch itself if there is none.

Cost: forwarded batches are limited only to one for each partition.

Test: `UnansweredBytesTest`.
