# A client that started during a rehearsal never got a table

[One history id](../../history-id.md) has since replaced the mechanism described here.

**Found by** an independent tester (a model).

**Symptom.** The bootstrap list had three addresses of the cluster and three of a restored copy. The client refused both, even after the
copy had stopped.

**Cause.** `ClusterCopyDetector` never repeated a probe that had found another leader. It kept the result by address, so it also refused a
later restore at the addresses of a copy.

**Fix.** The result is final only for a client that has a table, and only for the history that was offered.

**Cost.** A client without a table probes again at each attempt. It still refuses both clusters while both run.

**Tests.** `ClusterCopyTest`; `scripts/mutate final-refusal-without-table refusal-of-later-restore`.
