# A replaced process at a seed address could end its replacement

**Found by** an independent tester (a model), by reading. A test on real sockets reproduces the connection.

**Symptom.** A peer that had restarted, and so forgotten a retirement, reconnected to the resumed process instead of its replacement.
It would then retire the replacement, so that both exited with code 78.

**Cause.** A node dials the stored and the configured address in turn. Only an inbound hello made it
[check whether the last process still runs](stray-process-ends-healthy-node.md).

**Fix.** A new process that answers at a seed address which differs from the stored one needs the same check.

**Cost.** A node that moves back to its seed address waits up to 2 s if its last address does not answer.

**Test.** `PeerAdmissionTest#processAtTheSeedAddressDoesNotReplaceARunningOne`; `scripts/mutate process-at-seed-address`.
