# Kafka connections with no token ended a node

**Found by** an independent tester (a model). Eighteen connections sent `ApiVersions` requests, and read no response. With 8,180 tagged
fields in each, the node ran out of heap. With padding instead, they took all of the listener's byte permits, and blocked every producer.

**Cause.** A connection parsed and queued up to 256 requests before authentication, on the permits that producers share.

**Fix.** Before authentication, a connection takes no permits, has one request of at most 16 KiB at a time, and is closed after 16.
Each is answered and freed before the event loop reads another connection, since a parsed request is far larger than its bytes.

**Test.** `UnauthenticatedRequestsTest`.
