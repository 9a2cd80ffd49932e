# A follower compacted entries that the other follower lacked

**Found by** a run of three regions on separate machines.

**Symptom.** After the leading region was cut off, all 180 elections ended within 0.7 s. One partition then committed nothing for 3.3 s, and in a second cut three did not for 6.0 s.

**Cause.** It was derived from the code and the times, since the nodes logged nothing. Only a leader kept the sealed entries that a follower lacked. The near follower sealed and compacted between the cut and its election, which 1% of the partitions do in any 0.6 s.
The far follower, 30 ms behind, then needed a snapshot, and first had to copy that history. It asked a random peer, and waited 2 or 5 s for the lost one.

**Fix.** A replica keeps the entries of its last seal until it has heard its leader 0.5 s after that seal, or has committed an entry as leader. Memory pressure still overrides that.

**Test.** `FailoverTest.sealDuringAnElectionKeepsTheEntriesThatAFollowerLacks`.
