# A node with a damaged segment was unready for up to 90 s

**Found by** a developer (a model), in [a run of the copy of history](../../history-copy.md). The simulator reproduces it.

**Cause.** Replicas copy only segments, and each seals at its own random time. The restarted node had compacted its log, and its peers had those records only in theirs.

**Fix.** While a copy that a replica needs in order to serve is failing, it sends its sealed offset to its peers once a second. A peer that has committed that offset, and not sealed it, seals at once.

**Rejected.** Sealing whenever a peer restarts needs no message, but adds a small segment to every partition at each restart.

**Cost.** A new replication message, `SealRequest`, from feature level 4. One early seal on each peer.

**Test.** `DamagedSegmentRestartTest`; `scripts/mutate damaged-segment`.
