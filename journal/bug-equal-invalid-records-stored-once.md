# Equal invalid Kafka records were stored once

**Found by** an independent tester (a model), by reading. In a unit test, three acknowledged batches with an equal invalid record left one entry.

**Cause.** Without idempotence, a record's identity was its `client.id`, timestamp, value and index in its batch.

**Fix.** A stored batch without a sequence is resent only on a new connection. So `RepeatCounter` numbers a connection's equal records, and the number is part
of the identity. It tracks the last 1,024 distinct ones. A record with no earlier equal keeps its identity.

**Cost.** A resend that starts among equal records numbers them differently, and can store some twice.

**What cannot be fixed.** A connection may break after the node has sent an acknowledgment. If that arrived, an equal batch on the next connection is new, and
otherwise it is a resend. The node receives the same bytes in both cases, and stores one entry, which has the value of both. Idempotence tells them apart.

**Test.** `ProduceHandlerTest.storesEachOfAConnectionsEqualInvalidRecords`. `appliesTheValidEventsOfABatchAndStoresItsInvalidRecordsOnce` resent acknowledged batches
on their own connection, which was this bug. It now resends on a new one.
