# Joined nodes could not find each other after a move

**Found by** an independent tester (a model), on separate processes.

**Symptom.** Nodes 4 and 5 had replaced two founding nodes. After all three moved to new addresses, no group elected a leader.

**Cause.** Nodes 4 and 5 were not each other's seeds. Their new addresses spread only through the metadata, whose election needed their
reports to each other.

**Fix.** A node answers a registration with the new addresses that others have registered with it, and that the metadata lacks. A change
of the metadata no longer overwrites the addresses that it did not change.

**Cost.** Those answers are larger until there is a metadata leader.

**Test.** `MovedClusterTest#nodesLearnEachOthersAddressesWithoutALeader`.
