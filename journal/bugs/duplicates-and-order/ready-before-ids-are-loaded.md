# A node was ready before it had loaded its ids

**Found by** [a benchmark](../../late-event-index.md): after a restart of all nodes, `/readyz` was 200 and acknowledgments took up to 4.3 s.

**Cause.** Readiness covered only reads. A leader takes no write until it has loaded the ids of the last 2 minutes.

**Fix.** A starting node is ready only once each partition that it leads has its ids. So when all nodes are ready, every leader takes writes.

Counting followers too was tried first. A follower loads its ids after all rows, so a slow inactive version then delayed readiness, which
`FeatureGroupsTest` forbids. A follower without its ids already reports itself as impaired, so that transfers prefer another.

**Cost.** `/readyz` succeeds later by the duration of the load. Reads are served as early as before.

**Test.** `ResourceShortageTest#readyNodesAcknowledgeWithinASecondAlthoughIdsLoadSlowly`.
