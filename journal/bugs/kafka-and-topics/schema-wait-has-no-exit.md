# `accept-loss` could not end three waits for a schema

**Found by** an independent tester (a model). **Fixed** before the release, except that junk in a JSON topic needs that command, which is **open**.

[Waiting for a schema](registry-failures-blamed-on-records.md) had no exit at the Kafka port, before `finalize-upgrade`, or for a JSON stream whose registry was down.

**Cause.** Only topic readers reported and honored schema ids, and only those for which the registry had answered. Release 0.3.0 could not read the command.

**Fix.** A blocked producer reports its schema id, and the port loads the accepted ids while it waits. The ids are a component of `AcceptLoss`, which release 0.3.0 ignores. Under `json`, every wait names its id.

**Cost.** A waiting connection adds up to five metadata entries a second. The command fails while the metadata leader runs 0.3.0, and must be repeated if a replica that ran 0.3.0 at the time becomes the leader.
A producer still discards its batches if its delivery timeout ends first. A binary value in a JSON stream still waits, since it may be a valid Avro record under a wrong `format`, and storing that as invalid is worse.

**No rule ends that wait safely.** The value `00 00 01 a2 fd 00 00 00` is junk in one execution. In another, it is a valid Avro record with the schema id 107,261, and the stream's `format` is wrong.
While the registry is down or lags, the node has the same bytes and the same answers in both. Storing the value as invalid makes the second execution's views `FRESH` without an event that a corrected `format` would count.
A value needs no command if its id [cannot be a registry's](../../../docs/kafka-topics.md#formats).

**Test.** `TopicIntegrationTest.acceptsTheLossOfASchemaThatBlocksAProducerAtTheKafkaPort` and `BinaryJsonValueTest`, whose `isInvalidWithoutACommand` is an expected failure. No test in the project runs the command beside release 0.3.0.

A review (a model) found that the proof holds. Storing the value and reading it again after a corrected `format` would need stale views meanwhile, which is the same wait.
