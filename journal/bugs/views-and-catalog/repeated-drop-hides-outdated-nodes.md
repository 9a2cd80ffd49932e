# The retry of a `drop` said that the view did not exist, while nodes still had it

**Found by** an independent tester (a model). The simulator reproduces it.

**Symptom.** A `drop` answered 503, since two replicas of a partition had not received it. Its retry answered "does not exist", which an operator takes for success.

**Cause.** Only a successful command waited for the partitions' majorities.

**Fix.** A drop that finds nothing waits for them too, and answers 503 with the same cause.

**Cost.** Meanwhile, a drop of a misspelled name also answers 503. Its message says that the name does not exist.

**Test.** `OutdatedCatalogTest#repeatedDropDoesNotDenyTheStreamWhileAPartitionsMajorityHasIt`.
