# Rounds of appends

**Problem.** [Appending every 15 ms](urgent-flushes.md) raised the median acknowledgment from 13 to 23 ms, although the mean wait for an append rose by only 5.
A partition has one batch in flight. The client sent it right after the previous acknowledgment, so it waited at the leader for most of an interval, and
the records behind it waited for the append after that. The three leaders of an event also appended at unrelated times.

**Design.** From 18,000 records a second, a node appends at each multiple of 12 ms of cluster time; from 14,000, of 6 ms. A flush 3 ms later syncs and answers
all leaders' entries. A third flush renews the watermarks, and does not sync if its batch has only commit indexes.

An acknowledgment has the time from its write's arrival to the next round. Added to the send time, that includes the transit, so the client needs no clock of the node.
It sends the next frame 1.5 ms earlier. It ignores rounds that are 100 ms old, after a full window, and above 12 nodes, where they would exceed 1,000 frames a second.

| rejected, by calculation | why |
| --- | --- |
| Append in every flush | 10,000 entries a second on a node, instead of 5,000. |
| Several batches in flight | More frames, and a new rule for their order after a failure. |
