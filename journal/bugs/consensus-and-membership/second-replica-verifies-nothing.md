# An index node's second clock check verified nothing

**Found by** a review, and shown in the simulator. It was not run on separate processes.

**Symptom.** An index node and a replica were suspended together for 5 s, while a second replica restarted. The index node then gave a bound of 531 ms
for an answer that was 5.5 s old. A slow link to the second replica hid a suspension of 700 ms in the same way.

**Cause.** An index node needs the echoes of two replicas, but measured the possible loss against only one. For the other, "no loss detected" sufficed.
A restarted peer has no earlier clock reading, so it can detect none.

**Fix.** A peer counts only if its clock was sampled before the proof instant, and the bound adds the possible loss against both peers.
If too few peers have such a sample, the node requests a new proof.

**Rejected.** Requiring recent round trips with both peers. An index node exchanges few frames with a replica that does not feed it, so a stalled copy
lost its finite bound, and `IndexNodesTest` failed.

**Cost.** The first read after a time without frames from the second replica has a bound that is higher by a thousandth of that time.

**Tests.** `SuspendedIndexNodeTest`; `scripts/mutate echo-needs-baseline second-replica-adds-undetected-loss`.
`SuspensionDetectorTest` had expected a restarted peer to count, and now expects the opposite.
