# A dropped stream blocks a Java client of 0.1.0

**Found by** an independent tester (a model), on nodes of c74e9a4 too.

**Symptom.** A client of fb65eb3 or 42ce57c writes to a stream within 5 s of its drop. Its writes to other streams in those partitions then take 109 s.

**Cause.** That client has one batch in flight for each partition, with records of any stream. It either resends the batch unchanged, or fails all of it.

**Not fixable in the nodes.** Each possible response to a mixed batch is worse than the wait:

| response | effect in that client |
| --- | --- |
| `INVALID_REQUEST` or `FORBIDDEN` | Valid events of other streams are `REJECTED`, so producers drop them. |
| `Written` | Events that are not stored are acknowledged, even if the stream exists again. |

Clients from c74e9a4 on encode the batch again. docs/upgrades.md names the limit. There is no test, since the tree has no such client.
