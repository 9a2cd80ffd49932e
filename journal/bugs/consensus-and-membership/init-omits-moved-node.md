# `init` omitted a node whose directory was moved

**Found by** an independent tester (a model). The previous release has it too.

**Symptom.** A rotation of the authority succeeded without the node. `add-node` reused its ports, and `revoke-node` did not count it for
the quorum.

**Cause.** Except for [the next id](../duplicates-and-order/add-node-reuses-id.md), `init` took the `node-N` directories to be the cluster.

**Fix.** The cluster is every issued id that is not revoked. `renew`, `add-authority` and `remove-old-authorities` refuse while one lacks its
directory, and name it. `add-node` also reads the founding nodes and seeds of the first configuration, and keeps all endpoints in `endpoints.yaml`.

**Cost.** A removed node whose directory was deleted must be revoked before a renewal. The previous release left no trace of the nodes that
it added, apart from their directories and the seeds of later nodes.

**Tests.** `InitCommandTest`; `scripts/mutate rotation-without-moved-node ports-of-moved-node`.
