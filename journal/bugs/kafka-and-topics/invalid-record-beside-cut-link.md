# An invalid record delays a producer whose node cannot reach the metadata leader

Found by an independent tester (a model).

With only that link cut, one invalid record delayed a Kafka producer's valid events by 11 s. Nothing was lost.
`RejectedStoreService` sent a command only to the metadata leader, and it timed out after 5 s.

A node that hears no leader now sends it through another replica of the metadata group, and the reply returns that way. The relay messages of
large clusters carry both, so no format changes. A record still waits until its node has noticed the leader's silence.

Test: `RejectedStoreCutLinkTest`.
