# An invalid record delays a producer whose node cannot reach the metadata leader (open)

Found by an independent tester (a model).

With only that link cut, one invalid record delayed a Kafka producer's valid events by 11 s. Nothing was lost.
`RejectedStoreService` sends a command only to the metadata leader, and it times out after 5 s.

No fix was tried. A peer would have to relay the command and its reply, which needs a new control message and so a feature level.

Test: `RejectedStoreCutLinkTest`, an expected failure.
