# A caller with no token could use up a port's connections

**Found by** a review.

**How it showed.** With the limit filled by connections that never logged in, the Kafka, client and peer ports closed every new
connection. HTTP closed an authenticated one that was idle or uploading.

**Cause.** The limits counted all connections alike. Reading found three more ways to harm a node without a token:

- The four limits add up to 32,768 connections, whose buffers exceed a small heap, and whose descriptors can exceed the process's limit.
- Netty decodes a whole read of pipelined HTTP requests, or 16 KiB of four-byte headers, into about 30 times their size.
- The handshake timer kept a closed connection's objects for 10 s.

**Fix.** One `ConnectionLimiter` serves all four listeners. Unauthenticated connections have a limit of their own, derived from the heap
and the descriptors. A new connection replaces the oldest of the address that has the most, so a flood from another address cannot
interrupt a login. Evicting the oldest of all addresses would let a fast flood do that. An unauthenticated HTTP connection may have 256
unanswered header lines. A Kafka connection whose token was removed counts as unauthenticated again, and an idle client connection is closed.

HTTP replaces an idle connection while it has more of those than unauthenticated ones. Otherwise, beside 4,095 leaked connections, two
concurrent logins would replace each other.

**Cost.** More simultaneous logins than the heap has MiB lose their oldest, which reconnect. The first request on a connection to a node
with tokens gets 431 if it has over 255 header fields. The CPU time of handshakes is still unlimited.

**Tests.** `UnauthenticatedConnectionsTest`, `ConnectionFloodTest` (all four ports of a node process), `ConnectionLimiterTest` and
`HttpSecurityTest#everyConnectionHasALimitOnHeaderLines`.
