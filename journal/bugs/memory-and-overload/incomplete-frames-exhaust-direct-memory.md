# Incomplete frames on many client connections exhausted direct memory

**Found by** an independent tester (a model).

**How it showed.** 80 connections each sent 15 MiB of a 16 MiB frame. A node with a heap of 384 MiB logged 58 `OutOfDirectMemoryError`s.
The allocation that fails can be any connection's.

**Cause.** Each connection accumulated its frame with no shared limit. Complete requests had limits only for each partition, and
waiting backfill writes and reads only by count.

**Fix.** `IncompleteFrames` counts the buffers' capacity after each read. Above a quarter of the heap's size it closes a stalled
connection, or else the one whose frame lacks the most bytes, so that some frame always completes. A closed connection is a fault
that clients already handle. Reserving a frame's declared length was rejected: a few length prefixes would block all large writes.

`UnansweredRequests` counts each decoded request until its response. Above the limit a request is refused as a partition's queue refuses
it, with `OVERLOADED` or `THROTTLED`, before it has any effect. Backfill is refused first, and a light connection last.

**Cost.** One more allocation for each request. It was not measured.

**Tests.** `ClientMemoryTest` and `IncompleteFramesTest`.
