# A registry's failure made valid records invalid

**Found by** an independent tester (a model). **Fixed.**

Records were stored as invalid, and answers were `FRESH` without them, if the registry answered 404 for over 1 s, a reference was soft-deleted, or a Protobuf schema imported custom options. Three junk records a second also made a topic stale, since each unknown id waited 1 s.

**Cause.** `SchemaCache` took every failure but an outage for the record's fault. References lacked `?deleted=true`, and `descriptor.proto` was not built in.

**Fix.** A record waits for a missing or unusable schema, and for a `format` that does not match its schema's type. Only an id far from the registry's sequence is invalid, and at once. Three probes below such an id detect a registry whose other topics have continued the sequence. A poll fetches all of its schemas together. A wait that cannot end by itself needs a way out, so `accept-loss` stores the waiting schema ids in the topic's state.

**Cost.** A junk id near the sequence makes the topic stale until `accept-loss`. A registry that lacks over 4,096 of the newest ids still makes records invalid. The Kafka port refuses a waiting batch with a retriable error, until `accept-loss`.

**Test.** `ValueDecoderTest`, `TopicSimulationTest.waitsForAMissingSchemaUntilItsLossIsAccepted` and `TopicIntegrationTest`.
