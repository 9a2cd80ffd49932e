# A stopped second process made the healthy node exit

**Found by** an independent tester (a model), on separate processes. Retiring incarnations had introduced it.

**Symptom.** A second process with `node_id` 6 ran for 8 s. At a later drain, the only process of node 6 exited with code 78.

**Cause.** A peer refused a second process only if the first had sent to it within 2 s. A peer with an idle link adopted the second,
and retired the healthy one.

**Fix.** Before `PeerSession` accepts a new incarnation, it dials the address that it knows. The process that answers is connected,
so a running one stays. The newcomer is accepted if that dial is refused, or has no answer for 2 s. A file connection of a new
incarnation changes no address. The rules of retirement are unchanged.

**Rejected.** Exiting only after several peers' reports: the one link would stay unusable.

**Cost.** After a restart, a peer refuses the first hello and dials back. A replacement at a new address waits up to 2 s longer if
the old address does not answer.

**Not covered.** By reasoning: a peer that cannot reach the healthy process for those 2 s still retires it.

**Test.** `PeerAdmissionTest#secondProcessIsAdmittedOnAnIdleLinkOnlyAfterTheFirstStops`; `scripts/mutate idle-process-stays`.
