# A backup from before a node's revocation restores into a waiting cluster

**Found by** an independent tester (a model), on c74e9a4 too.

**Symptom.** Node 3 is drained and revoked after the backup. After the restore, nodes 1 and 2 wait for its reports, and refuse its connections.

**Cause.** A restarted replica needs every voter's report, as [beside any failed peer](restart-beside-dead-node.md). The runbook forbade `recover` on a restored disk.

**Open.** The manual now has the step, `recover blocked --trust-disk`, but the cluster does not start without it. Neither automatic rule is safe:

- Admitting the revoked node would let a leaked key back in.
- Trusting a marked disk would also trust a copy of it that returns after the restored cluster has acknowledged writes.

**Test.** The expected failures of `UnresponsiveVoterTest` show the same wait.
