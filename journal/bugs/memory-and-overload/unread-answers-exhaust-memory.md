# Unread answers exhausted direct memory

**Found by** an independent tester (a model). 170 connections requested answers of 250,000 bytes, and read none. The node exited.

**Cause.** The limit that connections share applied only to answers of 256 KiB or more. Smaller ones had only each connection's limit.

**Fix.** Every frame counts. At the limit, a connection that has unsent frames gets `OVERLOADED` instead of answers. Routing tables and the
refusals cannot be refused, so 32 MiB beyond it such a connection is closed. A client that keeps reading still gets answers under 256 KiB.

**Cost.** A listener for each frame; not measured.

**Test.** `LargeFrameTest.smallerUnreadAnswersCountTowardTheSharedLimit`.
