# Calls with a short timeout stayed on a paused node

**Found by** an independent tester (a model). Python under `asyncio.wait_for` with 50 ms got 0 of 240 reads, and 42% of Java writes with 45 ms stayed `UNKNOWN`.

**Cause.** Both clients left a node only by a timer that was longer than the call.

**Fix.** Python starts no call at a node that has been silent for 250 ms, while another is not. `PartitionWriter` probes for the leader whenever it abandons its records, and sends its next batch there.

**Cost.** Two probes for each abandoned batch.

**Test.** `StalledPartitionTest.writesWithAShortTimeoutLeaveASilentLeader`, and `test_leaves_a_silent_node_after_a_cancelled_call` in `test_sessions.py`.
