# Equal invalid Kafka records were stored once

**Found by** an independent tester (a model), by reading. In a unit test, three acknowledged batches with an equal invalid record left one entry.

**Cause.** Without idempotence, a record's identity was its `client.id`, timestamp, value and index in its batch.

**Fix.** A stored batch without a sequence is resent only on a new connection. So `RepeatCounter` numbers a connection's equal records, and the number is part
of the identity. It tracks the last 1,024 distinct ones. A record with no earlier equal keeps its identity.

**Cost.** A resend that starts among equal records numbers them differently, and can store some twice.

**What cannot be fixed.** A connection may break after the node has sent an acknowledgment. If that arrived, an equal batch on the next connection is new, and
otherwise it is a resend. The node receives the same bytes in both cases, and stores one entry, which has the value of both. Idempotence tells them apart.

A review confirmed this: any rule either merges the new batch or stores the resend twice. The argument left out two producers with one `client.id`, whose records are merged too.
Each sign of a second producer can also come with a resend:

| sign | the resend that shows it |
| --- | --- |
| The first connection is still open. | The producer timed out behind a cut, and its close has not arrived. |
| The address differs. | The producer is behind a pool of NAT addresses, or has changed its network. |
| The correlation id is no higher. | The protocol lets a client number each connection's requests anew. |

Merging loses only the count of records with equal values and timestamps. Storing every resend would let the retries of one outage fill the store, which then fails batches with valid events.

**Test.** `ProduceHandlerTest.storesEachOfAConnectionsEqualInvalidRecords`. `appliesTheValidEventsOfABatchAndStoresItsInvalidRecordsOnce` resent acknowledged batches
on their own connection, which was this bug. It now resends on a new one. `UnstoredInvalidRecordTest.equalInvalidRecordsOfTwoConnectionsAreBothStored` is the expected failure.
