# One training set ended every node

**Found by** an independent tester (a model), and by a review. **Fixed.**

A training set of 64 views of a busy key ended a node with an `OutOfMemoryError`, and then continued at the next replica.

**Cause.** A scan kept one decoded row for each view, and nothing counted those, nor the sum of one event's answers. Its reservation also ended with each page, while it kept its rows. Any unchecked exception in a scan halted the node, and so each replica in turn.

**Fix.** `KeyFold` counts its workspaces, and beyond its limit keeps a row decoded only while it is used. A scan that outgrows its base reservation takes the share `LARGE_SCAN_KEY` until the key is done. It takes the whole share, since scans that each held a part could wait for each other. An exception fails the scan with `INVALID_REQUEST`, which the client does not retry.

A reservation among the replays' folds was rejected: held between pages, it would stall replays and erasures for a whole training set.

**Cost.** A node scans one large key at a time. Rows beyond an eighth of the heap are decoded for each event, which is slow.

**Test.** `KeyFoldHeapTest`, and in `PartitionScanTest`, `oneScanAtATimeHoldsALargeKeyAlsoBetweenItsPages` and `uncheckedExceptionFailsOnlyTheScan`.
