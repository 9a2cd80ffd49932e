# A stray process ended a node that paused

**Found by** a review, and reproduced by an independent tester (a model). A second process ran with a node's id, and was refused. The healthy process then paused for 4 s, was retired, and exited with code 78.

**Cause.** Peers adopted any waiting process after 2 s of silence, and forgot that they had seen both run.

**Fix.** A peer records a process as a duplicate if the connected one sends, or answers a probe, after that process's hello. A duplicate is adopted only when the known address refuses connections,
or has been silent for 10 minutes. A process that starts during the silence is a replacement, as before: nothing distinguishes it from an intended one.

**Cost.** A replacement that was started too early needs a restart if the old machine then vanishes. Its log says so.

**Test.** `PeerAdmissionTest#processThatRanBesideTheFirstDoesNotReplaceItDuringAPause`.
