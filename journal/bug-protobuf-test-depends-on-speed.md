# A Protobuf test failed on two cores

**Found by** a run of `.ci/run` on two cores. `TopicIntegrationTest.decodesProtobufWithAReference` got "the schema registry has not yet answered".

**Cause.** A write to the Kafka port waits 4 s for its schema, and then gets a retriable timeout. The test's producer had no retries.
On two idle cores, shared by a broker, a registry and three nodes, a node's first fetch took 1.0 s, and its first compilation 1.9 to 2.9 s.

**Failed attempt.** Warming the registry changed nothing: its lookups took 51 to 151 ms.

**Fix.** That producer retries, as by default. The wait is the same for all formats, and the Avro test still requires it, with no retry, for a schema that no node has fetched. An earlier write loads the classes; it also timed out once on two busy cores.
