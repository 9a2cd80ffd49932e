# Former nodes kept Java clients from a restored cluster

[One history id](../../history-id.md) has since replaced the mechanism described here.

**Found by** an independent tester (a model). It is a regression of [the check for copies](../backup-and-restore/rehearsal-captures-clients.md).

**Symptom.** A cluster was restored on node 1 and two new machines. The two former machines then booted, with no metadata leader. A new
client with the former addresses refused the restored table for as long as they ran.

**Cause.** In `ClusterCopyDetector`, any node with another history vetoed a table, with no timeout.

**Fix.** If a metadata leader has confirmed the offered table, the client repeats its probe. It adopts the table once a round that began
3 s after the first has still found no other leader. An election takes far less, so a healthy original keeps its clients.

**Rejected.** Ignoring leaderless nodes at once: a copy would capture clients during each election of the original.

**Cost.** Such a client waits at least 3 s. A copy at an address of the original, which the manual forbids, captures a client if the original
has no metadata leader during that time. The client receives the same routing answers in both cases.

**Tests.** `ClusterCopyTest`; `scripts/mutate veto-of-leaderless-nodes copy-during-election`.
